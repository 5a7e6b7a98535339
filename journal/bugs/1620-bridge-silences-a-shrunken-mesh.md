# 1620: a site behind a bridge silences a mesh that has lost a few

Status: open. It came with [bridges](../bridges-on-links.md). No answer is wrong.

**Found by** a model [reading the changes](../fourth-reading.md).

Six of 40 routers keep one path to the rest. These are the answers among six ids, from the eighth after the paths failed, under six seeds from 47600.

| | `7dd1ba56` | With bridges |
| --- | --- | --- |
| Nothing else happens | 36 | 36 |
| Three of the rest crash | 36, all right | 0 |
| The same at a turn of 8 | 22 | 0 |

**Cause, by reading.** The group is rounded down to four, and `lacksGroup` refuses if half as many are missing. It compares with the last answer, which a refusal never renews, as in [370](370-crash-among-one-way-paths.md).

**Not tried.** An end of a bridge could keep quiet while its group's records are receipted from beyond it.

**Test.** `TestOpenASiteOfSixDoesNotSilenceAMeshThatHasLostThree` in `mixing` is expected to fail.
