# 020: the bound failed if the only three holders of a record were cut off

Status: fixed.

**Found by** a model searching for holes in [the bound](../bound-holes.md), which then listed it as an assumption.

**Cause.** Three executors' receipts satisfied the router. The mixer and the fourth executor, who never had the record, met the audit.

**Fix.** The mixer knows who reserved it. As it freezes its ledger it tells each router whose record it lacks, and one that has only executors' receipts then gives its links a doubt. The executors would report that record in any case, and under the same name, so the bound grows no wider.

**Not chosen.** A mixer that lacks a record could demand more sketches. A third of the mixers of the full mesh lack one, and we estimate that this would cost one id in ten.

**Wrong guess.** We first let every mixer say so. One that was back from a blackout lacked all its records, which its heir had, and 64 needless doubts cost 4 of 75 ids among 10,000. Only one that has been in touch and lacks few says it now.

**Test.** Two cases of `TestAFamilyFails`. With the cut before the roll call 4 of 20 seeds were wrong, and with it in the roll call all 20. Now none is. It was not run on real processes.

**Cost.** Three small packets to each router that reserved and did not hand in, in each attempt.
