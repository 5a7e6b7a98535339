# 150: a region that lost every router was not listed

Status: fixed.

**Found by** a model testing the clients. North came back from a power cut as south lost its own. No router named south.

**Cause.** A fall that the total does not share was taken for routers changing their region. Also, the end of a label forgot the last answer, so a fall in that same answer had nothing to be compared with.

**Fix.** Those that earlier answers counted as joining are added to the expected total. The last answer outlives the label.

**Test.** `TestAFallIsNamedThoughOthersComeInTheSameAnswer` in `internal/history`.

**Cost.** Many routers that change their region just as others join are listed as a loss.
