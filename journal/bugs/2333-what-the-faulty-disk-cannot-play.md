# 2333: what the faulty disk cannot play

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

At a power cut, the test disk keeps either nothing that was not synced or everything. It has no sync that fails after writing. The audit's limit on flash writes cannot be reached in its short runs.

**Test.** None.
