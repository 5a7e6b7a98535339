# 2035: `stats` printed one field as a fraction and in percent

Status: fixed.

**Found by** a model testing the commands: `mean 0.020` stood above `median 2.000%`.

**Cause.** Only the mesh's percentiles were scaled. Means, sums, variances, bins and all groups were not, nor was anything in `history`.

**Fix.** All go through the scale of [2031](2031-figures-in-another-revisions-unit.md). A linear model applies to values as records hold them, so it stays unscaled, and marks such a field "(from 0 to 1)".

**Tests.** `TestStatsPrintsEveryFigureOfAFractionInPercent` and `TestAPrintedHistoryHasUnitsAndKeepsPointsWithoutOneApart` in `cli`.

**Cost.** A script that reads a fraction's mean from the printed table now gets percent. JSON and CSV are as they were.
