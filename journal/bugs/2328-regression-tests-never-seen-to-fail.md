# 2328: regression tests that may pass without their fixes

Status: open for the test of 8. No test can show that another has never failed.

**Found by** a model that listed what the project's own records admit.

Each fix was taken out again, or the test's scenario was played at the commit that recorded the bug.

| Bug | Without the fix | Now |
| --- | --- | --- |
| 609 | **The test passed,** in all 5,000 seeds. Redraws had emptied it | Built, and fails in 4 seeds of 8 |
| 893, 1341 | They rested on a chance refusal, and on a floor | Built, and fail |
| 1369, 2034 | Their tests fail | Unchanged |
| 7 | Wrong in 2 seeds of 60 at `21eb0294`, so 20 seeds missed it half of the time | 200 seeds |
| 8 | Right in 30 seeds at each of `b0b83782`, `21eb0294` and `a2ca6355`. At `423771a9`, which recorded it, nobody is left out in 396 runs of 30 or 40 routers, with a fifth to half on such lines and blackouts of up to four epochs | Still never seen to fail. It showed once, and its scenario was not kept |
| 9 | Right in 60 seeds at each of those, and in 20 without the rule of mixers in the dark | Built, and fails in 8 seeds of 8 at `b0b83782` |
| 1453 | Its cases were wrong in [the runs before its fix](1453-go-between-without-a-roster.md#the-three-cases-that-this-left) | Unchanged |

Bug 32 needed no fix, so its test is only a guard. The tests of 1241 are of its rule; the wrong count showed in one run of 100.

**Lesson.** A test that needs thousands of seeds to show a bug stops showing it when the protocol moves on, and nothing says so. Build the history instead.
