# 2324: red tests that turned green by a redraw

Status: open for the wrong count in homes, and for any that are not named here.

**Found by** a model that listed what the project's own records admit.

Some failures ended when another change redrew their seeds, with no mend. Among them are a wrong count in homes (`swarm:8000000000019`, in [369](369-the-few-open-routers-fail.md)), another side's answer ([1300](1300-other-side-amid-overlapping-cuts.md)), and [74](074-floor-of-a-former-minority.md).

A lead should be closed by a trace, or by a rate over new seeds of its scenario.

Played with `tidepool-lab sim --seed 31200000`:

| Lead | Before | Now |
| --- | --- | --- |
| 1300 | 12 of 300 other seeds wrong | None of 300 |
| 74 | Answered 0.777 at worst | 0.821 in each of 32 seeds |
| `swarm:8000000000019` | None of these 200 seeds wrong at `e1884a2` | None of 200, which therefore shows nothing |

**Test.** None. No history is known that still shows one.
