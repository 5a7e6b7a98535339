# 030: the recent most lacked the last joiners after a power cut

Status: fixed.

**Known from** the project's own records. It was traced in `swarm:4148005`: 28 with 2 joining never reached a disk.

**Cause.** Only a change of the count was written.

**Fix.** Joiners are written if losing them would be a shortfall, and written off again if they only took others' places.

**Test.** `TestJoinersAreWrittenIfTheirLossWouldBeAShortfall` in `internal/saving`. Not seen on real processes.

**On the way.** Without the second write, a mesh of five in which one had been replaced came back from a power cut short of six.

**Cost.** Up to two more writes for a wave of joiners. The first is made only while six are left; with fewer, [31](031-stale-count-on-disk.md) applies.
