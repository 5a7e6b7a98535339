# 2324: red tests that turned green by a redraw

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

Some failures ended when another change redrew their seeds, with no mend. Among them are a wrong count in homes (`swarm:8000000000019`, in [369](369-the-few-open-routers-fail.md)), another side's answer ([1300](1300-other-side-amid-overlapping-cuts.md)), and [74](074-floor-of-a-former-minority.md).

A lead should be closed by a trace, or by a rate over new seeds of its scenario.

**Test.** None.
