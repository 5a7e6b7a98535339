# 3405: five gaps in the fix for losers and withdrawn signers

Status: fixed. Four gave a wrong figure, against promise 3. The fifth was a needless loss that [3401](3401-withdrawn-signer-settles-a-unit.md)'s fix had caused.

**Found by** a model that tried to break that fix, on real processes.

| What it saw | Cause | Fix |
| --- | --- | --- |
| A loss of 0.5% that was set under a loser without the unit was served as 50% | I had assumed that the winner answers for a loser's past. It does not where their lines forked | A loser's own past counts |
| The losing side had signed two revisions, and the number was set under the first | Only a loser of that number or below was minded | Any is |
| A minority's `--record` in kbit/s became Mbit/s at a withdrawal | Finding the mesh file's questions in force placed it anew | Not if it was placed under a revision |
| With 6 s for each sync, ten answers had the loser's number | Only the keeper marked it, and waited for the disk | The node's copy is marked when the winner arrives |
| One start with a wrong `signers` line defeated `--same-units` | A withdrawn revision that tells nothing marked the number for good | That mark names the revision, and goes when it is back |

**Tests.** The three in `mesh/record_strays_test.go`, each of which fails with its fix taken out. `TestALoserWithholdsANumberBeforeTheKeeperHasRun` in `daemon` checks the node's copy, but not the moment at which it is given. All five of the finder's scripts pass on real processes.

**Cost.** A number in doubt is missing if any loser that its router lists had another unit, even one that was never in force.

**What is left** is [2780](2780-late-revision-looks-older.md), and was only read: a router that never held the loser or the withdrawn revision cannot mind it.
