# 038: wiped contacts found a second mesh

Status: fixed. What is left: a first router without contacts founds a second mesh if it is wiped behind a cut, and says `whole`.

**Fix.** A router that has contacts never founds unless an operator runs `tidepool found` on it. One with no contact at all still does, as promised. See [stated-founding](../stated-founding.md).

**Test.** `TestAWipedHubBehindACutFoundsNoSecondMesh` and `TestRoutersThatNameOnlyEachOtherFoundNoMesh` in `internal/protocol/labeltest`.

**What is left has no fix inside the router.** An empty disk with no contact and no packet is also the first router of a new mesh, which must answer `whole`. A contact in the mesh file, even its own address, avoids it. `TestAHubWithoutContactsThatIsWipedBehindACutSaysPartition` is expected to fail.

## Before that fix

**Known from** the project's own records. They reach only each other, and say `whole`.

**Cause.** Their disks, options and packets are just those of a launch, which must answer.

**Tried.** [founders-wait.patch](../patches/founders-wait.patch) lets no router without a memory answer alone. The test then passes, but a mesh of one never answers, and one new router beside the hub would found the second mesh all the same. A [number for each founding](../label-by-founding.md) keeps such a mesh's disks from ending a label, but the hub has none to compare.
No rule can tell the two apart while the cut lasts. [253](253-whole-first-up-overrides-disks.md) makes such a mesh yield to the disks of those that then come.
