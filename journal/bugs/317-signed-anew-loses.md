# 317: questions that were signed anew after a restore lost to an old number

Status: fixed.

**Found by** a model testing the operator's tools. All routers went back to revision 0, and the guide had the questions signed again, as 1. A router with the old revision 3 then replaced a newer 2 everywhere.

**Cause.** The guide reused numbers. No router of a restored mesh can know that they had been used.

**Fix.** The guide has them signed with a number above any ever used.

**Test.** None of its own: the program did as promised, and only the guide changed.

**Cost.** Nothing measurable.
