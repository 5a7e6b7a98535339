# 031: a stale usual_count after a crash

Status: fixed. What is left is the price of a bounded wear: a power cut can lose five minutes of counts, once the day's ration is spent.

**Known from** the project's own records. A router whose writes are spent restarts alone, and compares with an older count.

**Cause.** A count can change more often than the 22 writes of a day, so no rule can keep every disk current.

**Tried.** [133](133-first-router-up-overrides.md) lets any later disk on the side correct it. A count that has stood for ten minutes may now take any write but the last. After a run of changes, as when a mesh is installed, the disk is current in ten minutes where it took up to six hours: `TestADiskHoldsTheCountSoonAfterARunOfChanges`.

**Left.** A power cut within those minutes, or after more settled changes than the day has writes, on a side of which every disk is stale.

**The audit's `labels-4`** with seed 376622985 is this bug. In a rerun with the disks watched, router 2 had spent all ten writes of its burst after 20 epochs, most of them on labels. Its disk stayed at 3 of 4 while the mesh grew to five, and it restarted alone at epoch 44.
A reserve for growth would have to come out of the writes for labels, which would move the fault. It was not built.

**Test.** `TestADiskHoldsTheCountHoweverOftenThatChanged` in `internal/protocol/labeltest` is expected to fail.

**Cost.** The day's limit is the same. After such a write only a new label is sure of one, and its end may wait.

## Later

`state` is [a log](../flash-log.md), and a count is saved as it changes. `TestADiskHoldsTheCountHoweverOftenThatChanged` passes. After over 300 changes in a day one waits up to five minutes, and the status says so.

**Why the rest stays.** The changes of a day have no bound, and a flash takes only so many writes. Whatever the ration, the change after its end must wait, and no count is confirmed data. A larger one worsens [2318](2318-a-bad-day-wears-the-flash.md). `TestOpenACountIsSavedAtOnceHoweverOftenItHasChanged` in `internal/saving` is expected to fail.

**The two histories.** Take any rule that writes at most W times a day, and a day of more than W changes. Some change has no write between it and the next. Cut the power of all routers just before that next one.
The disk is then the same as in a day without that change, so the router boots with the same count in both, and one is stale. More disks do not end it: a side can be one router. The same holds for a cut in the history.

**Tried and left out: no ration.** Both expected failures, this one's and [63](063-half-the-month.md)'s, then stop showing. A day on which every answer changes the count and brings a cut takes 7,200 writes for 940, or 211 MiB on ext4. A crash loop writes at every start, 7,200 times in 20 hours for at most 704, and three tests of the ration's limit fail.
A flash that wears out loses the record and the keys, which nobody else has. A count or a point of the history is never confirmed, and comes back from any peer that has it. A graver label never waits.

**Two more designs that would remove rules,** by argument. Saving no count at all takes out the ration, but a side whose routers all reboot then says `whole`, against promise 5b. Saving only the largest count so far needs few writes, and errs toward `partition`. But that count must also fade, and follow goodbyes and the operator's word, and a mesh that keeps growing spends the ration as before. Neither was built.
