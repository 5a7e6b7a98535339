# 2021: a withheld value was published for the epoch that ended next

Status: fixed.

**Found by** a model testing the figures. `privacy withhold` was confirmed E/50 before an epoch's end, and another router then listed the value and the member's name for that epoch.

**Cause.** A record is fixed and handed in E/40 before the end, and the command confirmed at once.

| Option | Outcome |
| --- | --- |
| Say in the reply from which epoch it holds | Not built. It weakens the promise, and no script would read it |
| Refuse the change in that window | Not built. A member who does not try again withholds nothing |
| Wait inside the write | Not built. At an epoch of an hour it holds up all other writes for 90 s, and outlasts their limit |
| **Save and apply it at once, and hold only the reply** | Taken |

The hold goes by mesh time alone, so a repeat after a lost reply waits too. A client that gives up meanwhile is told that the outcome is unknown. Nothing can recall the record that has left.

**Test.** `TestWithholdingIsNotConfirmedBeforeTheEndOfAnEpochWhoseRecordHasLeft` in `api`. The first script on real processes demanded a reply before the epoch's end, so it was changed to look at the epoch that ends after the reply.

**Cost.** One withhold or change of name in 15 waits, for E/24 at most: 2 s by default.
