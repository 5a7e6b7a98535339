# 349: the history was 100 times off after a change between per cent and a fraction

Status: fixed. What it left is mended as [2263](2263-numbers-of-two-units.md).

**Found by** a model testing the clients. The page gave an earlier 0.5% as 50%, and `tidepool history` had both in one column. So does 3d43e06.

**Cause.** The fix of [321](321-history-in-new-unit.md) kept no unit for a fraction, and the command never read units.

**Fix.** A fraction has the unit `fraction`. The command gives each earlier unit a column of its own.

**Test.** `TestMeansInAnEarlierUnitHaveAColumnOfTheirOwn` in `internal/cli`, and `TestAMeanKeepsTheUnitOfItsOwnQuestions` in `internal/history`.

**On the way.** A field that never named a unit can change its meaning unseen, as from 0..100 to 0..1. Keeping `none` as a unit would catch that one case, but took the saved month over its limit, and hid it whenever a unit was merely named.

**Cost.** Nothing measurable.
