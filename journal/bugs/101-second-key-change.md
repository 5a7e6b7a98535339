# 101: a restart during a second key change dropped the confirmed key

Status: fixed.

**Found by** a model testing the operator's tools. After one replacement by the guide, a router that restarted between `use` and `retire` of the next came back on the previous key, and was cut off.

**Cause.** A mesh file whose keys differed from those at the last start counted as the later word. The guide's fourth step edits that file and restarts nothing, so the edit lay in wait until after later steps.

**Fix.** Two rules, since the node cannot always see the file.

- A key step reads the mesh file again, and saves what a restart followed by that step would give. The running node takes only the step. The order is then exact.
- The Debian service gets a copy of the file at its start, and so sees no edit. There an edit that only follows the steps takes none back: its key is in use, or has been since the file's earlier key was retired. Any other edit wins, as before.

The list of retired keys also lost its oldest entry after 32, in silence. It now has no limit.

**Test.** `TestOfAnEditAndAKeyStepTheLaterStands` in `internal/daemon/durability`; `TestAnEditThatOnlyFollowsTheStepsTakesNoneBack` and `TestAKeyStaysRetiredHoweverManyFollow` in `internal/envelope`.

**On the way.** Reading the file again looked sufficient until the service's unit was read. The file's date is no help on a router that boots in 1970. "An edit that names only known keys is old" would have broken replacing a key by mesh files alone.

**What that left.** Under the Debian service, an edit that brings a key of its own and is followed by steps without a restart still wins at the next start. The guide's steps never do that.
`TestAKeyStepOutlastsAnEarlierEditThatTheRouterCouldNotSee` in `internal/daemon/durability` was expected to fail.

A model testing the operator's tools later found a wider form: `install B`, `use B`, an edit to B before `retire A`, then `use A` or a third key. The restart goes back to B.
The same steps with the edit last leave the same folder and the same file, and then B must win, so no rule of the ring can serve both. `TestAUseOutlastsAnEarlierEditToTheKeyThenInUse` was expected to fail.

The node would need the order of the edit and the step, and three ways to give it that were worked through and dropped.
Noting the original's inode and date at each step needs a folder that others may enter, which would lay open a mesh file that was saved with the usual mode. A bind mount of the file shows an edit in place, but not which file an editor put there by a rename.
A group that may read the file is lost by the same rename. Always preferring the step would keep a leaked key in use after the operator had replaced it by file, which is worse.

**Cost.** One read of the mesh file for each step.

**The second fix** deleted all of the above: [only the ring decides](../one-source-of-truth.md#keys). Its tests are `TestNoMeshFileUndoesAKeyStep` and `TestAKeyThatTheRouterNeverHeldStopsTheStartUntilItIsSettled`. The leaked key that a file replaces is no longer kept in silence, since that start stops.
