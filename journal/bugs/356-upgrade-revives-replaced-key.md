# 356: an upgrade put a replaced key back in use

Status: fixed. A folder that cannot show which key ran last keeps its router out of the mesh until a key step says.

**Found by** a model testing the operator's tools. Under any release, a key was installed by a step and then put in use by the mesh file. The upgrade went back to the one before, and the mesh split.

**Cause.** The fix of [101](101-second-key-change.md) listed the keys that were never used. A release's ring has no such list, so all of its keys passed for used ones.

**Fix.** A release's state names the key of its last start. If that is the edited file's, the edit had won, and stays in force.

**Test.** `TestAKeyThatAReleaseInstalledAndThenTookFromTheFileStaysInUse` in `internal/envelope`. Its last case was expected to fail.

**On the way.** I first made every release's ring resume as that release would, and landed it having run too few tests. A ring between `use` and `retire` looks just the same, so that undid a confirmed `use`, and `TestAFolderOfEachReleaseOpensWhole` failed.

**What that left.** afe30fa names no key, nor does a state that was not written after that start. And if a restart came between the first replacement's `retire` and its edit, the upgrade undoes the second's `use`, as that release's own restart would.

**Cost.** Nothing measurable.

**The second fix.** [Only the ring decides](../one-source-of-truth.md#keys), so no upgrade undoes a `use`. A folder that shows a start under an edited file takes that file's keys, once. One that cannot show it (afe30fa, or a state not written since) keeps its ring and logs the difference; the changelog's step, a `key use` before the upgrade, covers that. The test is `TestAnUpgradeKeepsTheKeyThatTheReleaseRanWith`.

**The third fix.** I had read that such a folder is the same as one between `use` and `retire`. Mostly it is not. `install` appends a key and `use` moves it to the front, so a key that stands behind the one that the ring began with was never used by a step. A mesh file that names it is the operator's way to switch, and the earlier release's own next start would follow it. The upgrade now does too.
`TestAnUpgradeFromTheFirstReleaseKeepsAKeyThatItTookFromTheFile` has five rings. A real `afe30fa` folder came up with the replaced key before, and with the right one now. An operator who used a key, went back by `use` and left the file naming the first gets the file's key, as under that release.

**The fourth fix.** Steps replace A by B and install C, and the edited file then puts C in use. Or steps replace A by C, the file is edited, and steps go on to B without a restart. Both leave the ring [B, C], with A retired and a file that names C. The first needs C and the second B.
That was not only so under `afe30fa`: up to `3d43e06` a new key was no reason to write the state, and a real router of that release came back with the replaced key too.

| Option | Outcome |
| --- | --- |
| Go by the files' dates | Any copy of the mesh file renews its date, and the Debian service is given one at each start |
| Learn the key from the peers | Cannot work. Give both histories the same routers: some that took the steps, and some that were added with the edited file and so hold only C. Every disk is then the same in both, and so is every packet |
| Stop the start until `key settle` | Built. It broke `TestAFolderOfEachReleaseOpensWhole`, whose folders are the second history |
| **Open the folder, and neither send nor receive until a step** | Taken |

Such a router serves its record and keys, answers as one that is cut off, and shows `wrong_key` with the two commands. `key use` ends that in either history, and so does the second one's next step, `key retire`. Until then the ring is not rewritten, so a restart decides nothing. A folder with `keys.spare` is of `612102d`, which noted each edit that won.

**Test.** `TestAnUpgradeThatCannotTellWhichKeyRanLastUsesNeitherUntilAStepSays` in `internal/daemon/durability`. Three real routers were upgraded from `afe30fa` in each history. Before, the first came back under B. Now neither sent a packet, and both were `3 whole` under the right key after one step.

**Cost.** A mesh that upgrades from `3d43e06` or earlier between `use` and `retire` of a second replacement, with no restart since the first, is apart until that `retire`.
