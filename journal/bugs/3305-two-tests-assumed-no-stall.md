# 3305: two tests assumed that nothing holds a router up

Status: fixed. Both tests were wrong.

**Found by** a model that ran them on busy cores, amid stalls. Each failed once.

- `TestTheDiskHoldsEachConfirmedRecordWithItsDates` compares dates to the millisecond. A lone router sets mesh time by its clock in each slot, and read that 2 ms late. The test now has an epoch of an hour and no loop, with the same limit. It fails if the dates on disk are 3 ms out.
- `TestAcceptedLossesOutlastAPowerCut` gave the word after a stall had ended the answer, and was rightly refused. It now waits for the next answer, but only after a refusal with 409 when the answer that it saw is gone.
