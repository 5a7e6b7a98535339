# Confirmed writes

Bugs 61 and 101 to 109 had three causes between them: memory was taken as evidence of the disk, a failed read as an empty file, and a failed write as no write.

## Three ways to write

Each caller had its own idea of what follows a failure. The store now has three, and a caller only chooses.

| Call | For | After a failure |
| --- | --- | --- |
| `Confirm` | What an operator waits for: the record, a key step, a revision, `accept-losses` | Taken back. The node hears of a change only after it is synced |
| `Keep` | What the node already goes by: `--join`, `--record`, the token, a peer's revision | Owed, and retried |
| `Save` | What is rationed: `state`, `history` | Left to the ration's own rule |

## A file for each thing that is confirmed

`state` has a budget because the network can make it change without end. Nothing that an operator confirms is like that, so none of it belongs under a budget.
One file for all of them would have let one damaged block take everything. `state` still carries the revisions and `--join`, as its budget allows:
that is how earlier folders are read, so no migration can be cut short, and it covers damage to the new files.

## Testing each system call

`strace` counts calls by thread, and Go moves a task between threads, so "fail the fifth call" is not repeatable with it. An interface in the store would have left out the library that renames, and the kill.
`internal/testenv/faultydisk` runs the built program under a seccomp filter that stops it at each file call and asks the test. It also notes what each sync covered, and so can say what a power cut would leave.

That power cut is the harshest orderly one: nothing lasts that was not synced. A crash, in which everything lasts, is checked beside it. Mixtures of the two are not, nor a sync that fails after writing. The audit cuts the power of a real ext4.
