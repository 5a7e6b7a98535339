# 440: a new minority swapped winners for an epoch, or took over a larger side

Status: fixed.

**Found by** a model tracing two red seeds of `TestRace/joiners-fill-a-former-minority`. It cost one or two ids, and no answer was wrong.

**Cause.** A rank holds a grade of how small its side is, from the router's search. A search that found enough within its first probes graded the side as whole. Since the fix of bug 240 each new winner begins a search, so the luckiest router won, which began the next. The grades of four and of six routers out of 16 could also tie, by a part of a second sweep.

**Fix.** A grade stands until the next search has one, and a whole sweep grades by the contacts that answered.

**Test.** That race: 2 of 128 seeds failed, and none of 200 does. The second change alone left 1 of 128.
