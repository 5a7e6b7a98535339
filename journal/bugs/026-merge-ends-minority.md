# 026: a minority said whole too soon in a merge

Status: fixed.

**Known from** the project's own records. Memories merged while over half of the side was new.

**Cause.** Each router judges its age by its own memory, and the one that prevails is known only after the mixing.

**Fix.** Mixers note if they have met a memory that could mislead its routers. A minority then lasts one id more, in which all judge alike.

**Test.** `TestAMinorityDoesNotEndByRoutersThatJudgedByAnotherMemory` in `internal/protocol/scope`. Not seen on real processes.

**Cost.** One id of label after such a merge.
