# 028: a disk written before any answer made its router new at each start

Status: fixed.

**Known from** the project's own records. A side of three could stay labeled.

**Cause.** A birth counted only beside a memory.

**Fix.** It is saved from the first link on, which brings mesh time.

**Test.** `TestADiskThatHoldsNoAnswerHoldsItsBirth` in `internal/protocol/labeltest`. Not seen on real processes.

**Cost.** None: it goes with the first contacts.
