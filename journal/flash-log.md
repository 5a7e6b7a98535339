# A log for small facts

**Problem.** A count of a few bytes shared a file with the contacts and the month's last points, and that file had 22 writes a day. Six urgencies chose which fact to lose (31, 63, 774, 811).

**Choice.** `state` and `history` keep their format as a snapshot, and take appended lines, each an edit of the JSON with a chained checksum. So every earlier folder is a log without entries, and backups, clones and damage work as before.

| Option, by argument | Why not |
| --- | --- |
| A third file of typed facts | Each new field needs an entry type, and a backup can catch the log and its snapshot apart |
| JSON merge patches | They replace an array whole, and the month is one of 70 KB |
| One ration for all | Contacts turn over without end in a large mesh, and would starve the counts. That is how the urgencies began |

One exception stays: a graver label may overdraw, or a flapping cut could leave `whole` on a minority's disk. A write is paid for afterwards, so small ones cannot starve a large one.

A bad last line was at first passed over in silence, as a write that a power cut had interrupted. It may as well be a confirmed one that has rotted, so it is reported.

**Wear.** One of 8 real processes, with a history of 46 KB, on ext4 with 4 KiB blocks on a loop device, for a day at 600 times the speed and an epoch of 15 minutes. Writes include the record's.
File bytes are the process's `wchar`, and device bytes the loop device's sectors, with ext4's journal. Each cell has two runs, made six meshes at a time on two cores.

| Day | Writes, 612102d | now | KB to files, 612102d | now | KiB to the device, 612102d | now |
| --- | --- | --- | --- | --- | --- | --- |
| Calm | 11, 11 | 10, 10 | 54, 54 | 8, 8 | 800, 792 | 572, 572 |
| A router leaves and returns 6 times | 24, 22 | 28, 30 | 210, 209 | 22, 23 | 1,988, 1,880 | 908, 1,036 |
| 16 cuts | 27, 29 | 78, 76 | 305, 306 | 125, 122 | 2,080, 2,264 | 2,464, 2,072 |

On ext4 the sync costs far more than the bytes: about 30 KiB a write. A router that spends all three rations makes about 550 writes a day, against 23 before, which would be 16 MiB there. The charge of 2 KiB a write is a guess for raw flash; JFFS2 and UBIFS were not measured.

**Costs.** An earlier release cannot read a log with entries. Fresher disks exposed a fault in the label's books that stale ones had hidden ([860](bugs/860-joined-sizes-label-a-staggered-boot.md)).

**In the simulator** it changes next to nothing. Before and after it, the wave of reboots at 10,000 routers answered 12.0% and 52.8% on seeds 8100 and 8101 with no wrong answer, and 3 of a swarm's 229 scenarios (seed 8861) recovered slowly.
