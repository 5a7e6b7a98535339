# A year of reports

**The problem.** An operator wanted a monthly report. The history reaches back 30 days, holds eight fields and 64 groups, and has no mean over time. [Its ranges](bugs/4014-long-history-loses-a-bad-spell.md) had already taken 97% of its ration in the fullest mesh.

| Option, all but the last by arithmetic | Outcome |
| --- | --- |
| A fourth series of the history's points | 366 points are about 1 MB of JSON, which each write reads whole. Still 64 groups |
| One log that appends each finished day | The least wear, but a new kind of file to trim, back up and mend. 400 districts by three fields take 9 MB |
| A row for each month only | Small, but it cannot tell which day was bad, even in a mesh of three fields |
| A file for each month with a fixed room, whose steps lengthen until every series fits, chosen | Thirteen ordinary files, so backup, restore and damage needed no code. Only the present month is in memory |

`TestEveryMeshFitsItsRoomAndItsRationOrNamesWhatDoesNot` plays a month of each:

| Number fields by districts | Steps | File, bytes | Writes a day | Bytes a day | Series left out |
| --- | --- | --- | --- | --- | --- |
| 2 by 4 | 31 | 14,280 | 4.0 | 38,587 | 0 |
| 3 by 30 | 12 | 33,149 | 4.0 | 76,360 | 0 |
| 10 by 8 | 15 | 36,675 | 4.0 | 88,605 | 0 |
| 3 by 400 | 1 | 43,790 | 2.9 | 134,273 | 0 |
| 5 by 400 | 1 | 45,036 | 2.8 | 133,384 | 773 of 2,411 |

The last two spend the ration of 131,072 and the half day that they began with. **That ration is new:** a router may now write 1,280 KiB a day and not 1,152. Sharing the history's would have made its cuts and losses wait. An answer costs 1.4 µs with four districts and 99 µs with 400.

**Five decimal digits in three bytes.** The history's 16-bit floats would give a count of 301 as 300 to 302. Binary floats of three bytes are fine enough, but print 0.02 as 0.0199997.

**A side's answers count.** Leaving out minorities would hide an outage of over half from the lowest count, which is the figure that a report is read for. So the time under a label is given beside it.

**What real processes showed.** On 60 of them, a month outlasted a stop and a kill under both engines, and was in a backup. The first report also said that losses summed to 1,200%, and under the seats that the mesh had once had one router: its founder's first answers. Both are now left out.

**Not done.** Percentiles; a month from a peer, for the time that a router was off; a card on the page. Clocks that are months ahead cost the month whose file theirs shares.
