# 608: one of a pair counted only itself after an idle reservation

Status: fixed.

**Found by** `TestCase/slow-and-lossy-hub`, in 1 of its 5,000 seeds, once other fixes had redrawn them.

**Cause.** A mixer that has met anyone trusts a count of half of the last. A reservation passed for that, though the other router had asked two mixers and handed in to the second.

**Fix.** It takes an exchange or a hand-in. Otherwise the rules for a router that is alone apply.

**Test.** That case. Of 5,000 new seeds one had this fault, and none has now. It was not run on real processes.

**Cost.** None: the case answers 56.9% either way.
