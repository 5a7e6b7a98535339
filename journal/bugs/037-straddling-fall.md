# 037: no label for a fall of 2% that straddles epochs

Status: a limit: a fall is between answers, and a rule that labeled this one would break the promise.

**Known from** the project's own records. Counts of 1,000, 991, 989 and 980 can hide one.

**Cause.** The side sees a count every E/2, and nothing between. A fall within E can be spread over three ids.

**Mended from 300 routers on.** Of 2% over three ids, either the first takes over 1%, or the last two take 1%. The first is now a fall, and so is the second if the three add up to 1.75%. Both lie where either label is right. `TestAFallThatStraddlesEpochsIsLabeled` in `internal/protocol/scope` tries every way to spread 20 of 1,000.

**Left.** In a smaller mesh, no epoch may show three routers lost. Counts of 100, 99, 98 and 97 may be three routers within E, which must be labeled, or three in 1.4 E, which must not. Labeling them would also label a polite rolling restart, so no rule is right in both.

**On the way.** Up to 120 routers, three are also a shortfall of 2.5%, under which either label is right. That fades within minutes, and a fall lasts a day, so it gives no rule either. A plain threshold of 1% labels a steady loss of 1% an epoch for a day.

**Now.** The mend for larger meshes is deleted with its test, since it labeled a loss of 1% for a day. `TestAFallIsBetweenAnswers` and `TestAFallIsLabeledHoweverTwoIDsShareIt` hold both sides of the line, and `stepCases` in `internal/lab/cases` holds both judges to it.
`TestThreeRoutersThatGoWithinAnEpochAreAFall` in `scope` is expected to fail, for as long as answers come only every E/2.

## Why no fix keeps the promise

Take 150 routers, and three crashes that give the counts 150, 149, 148 and 147. They are 2% and three routers. No two answers at most two ids apart differ by three, and 2% is under the 2.5% from which a shortfall may be labeled.
So the promise requires `whole`, whether the three went within one epoch or not. A rule that labels them, even one that knew the moment of each crash, breaks it. This can be mended only by changing what a fall is, or by answering more often.

A second model accepts that argument. It rests on a fall of 1% to 2% needing three routers too, as both judges read the promise.
