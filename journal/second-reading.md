# Were the judges or the tests loosened after 612102d?

A model that had written none of the changes compared both judges and the promises with the contract, clause by clause, and read the changed tests up to `953640f`.
Of `history`, `mesh` and `tally` it read only the two tests of random histories, and of the tests that founding by command deleted whole, only their list.

## The judges

| What passed | Now |
| --- | --- |
| A rebooted router's fresh value was missing, and any cut excused that, even of one other router | The cuts must leave its own side under three sound clocks, or no majority of them |
| A router was left out for a poor line while most lines were as poor. The checker ignored a fault of most; the audit did unless it covered the whole spell | Both time only the part that is unlike the mesh. Two new cases failed in each |
| A `heal` event bought a lost id besides the cut's own end, even if it healed nothing | A heal is a moment at which a cut ends |
| No simulation in the tests was held to promise 7. The bad days had only a floor of 70%, which a silent tenth passes | `TestBadDay` is. On 8 new seeds of each day, among 1,000, the majority lost 5 ids to 48 faults, and 16 minorities lost 7 |
| The rig excused starved processes without saying so | Its report counts them |

The tighter checker convicted none of 586 scenarios of the swarm, 348 of them with dates. The promises lacked confirmed writes, and that clocks which are ahead alike expire values early.
Reading found no way through the rules for unlucky routers, very few pairs, a return from a blackout or a fall between answers.

Still looser than the words:

- Starving blurs a whole half epoch. Its E/30 of waiting is summed over threads, so on a busy machine it rests mostly on the node's word.
- Once a value's lapse has had a cause, it is believed until the status takes it back. Bug 73's scenario passes by this and by the assumption about clocks, not by a fix.
- No judge minds one router giving two names for one side and id. Only `labeltest` guards 804.
- "No reply in the epoch" spares E/30 at each end, and the crash of one router counts as a fault for promise 7.

They may convict a right answer: `partition` for a loss of 1% to 2% that is under three routers, and a lapse on a side whose other clocks had crashed.

## The tests

| Test | Finding |
| --- | --- |
| `spentDisk` in `durability` | Never spent, at 612102d either: with no token it passed for an image. Its tests pass now that it is |
| The audit's crash loop | Cannot reach its new limit. `wear_linux_test.go` holds a running process to its last three writes, and a calm one to none |
| Overlooked routers when the open ones pause | Deleted for a case that does not look at them. Restored, with 1 seed of 16 allowed for 7. It shows that 369 is not gone |
| The pair at 98% loss | Passes by the unlucky excuse, and not always: [900](bugs/900-alone-on-too-few-asks.md) |
| `TestLossesStateOnlyWhatHappened` | Had lost half of its seeds. Restored |
| `TestAMinorityThatWasNeverCountedIsLabeled` | Weaker, and left so: it needs `found --expect`, which the simulator always gives. The contract allows `whole` without it |
| A running bench of three meets a minority of two | Its expectation was reversed, as the contract demands |
| The MIPS binary | Only its compressed size has a limit now |

## The flash

448 is derived: 896 KiB at a 2 KiB page a write. It is what `state` can save up, not a day's most, which is twice that.
A calm day writes less than before, [as measured](flash-log.md). **The worst day is worse:** up to 576 writes, day after day, for 23.

These figures are reasoned, not measured, and assume that wear is levelled:

| Medium | A small synced append | All rations, a day | Erases of each block |
| --- | --- | --- | --- |
| JFFS2 on NOR | Its bytes and a header of 68, and now and then its page again | Up to 2 MiB, or 32 blocks of 64 KiB | With 1 MiB free, 730 a year, of about 100,000 |
| UBIFS on NAND | A data node and an inode node, each padded to a page: 4 to 8 KiB, so the charge is too low | Up to 4.5 MiB, or 36 blocks of 128 KiB | With 32 MiB, 51 a year, of 3,000 or more |

So neither should wear out. The manual now gives the number of writes, and says that the charge is an estimate.

## The scripts that showed bugs

Most changes only add `tidepool found`. Four scripts about the history were changed otherwise, and pass so on running processes.

- Two give up if `history` exists soon after a cut. It is now written at the cut, which mends 811, so unchanged they cannot run. Without that guard they still restart after a write made within the outage.
- Two noticed a write by the file's first line, which an append leaves alone. That was no documented interface, and their default forms pass unchanged.

A fifth counts renames of `state` against the former limit of 22, so its pass means nothing now.
