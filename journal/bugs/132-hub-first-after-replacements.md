# 132: the same if the hub booted first

Status: fixed.

**Found by** a model testing disks and restarts. The hub answered alone after a power cut, and the complete mesh stayed its minority.

**Cause.** The fall was dated by the hub's last write, which was older than most routers.

**Fix.** As for [131](131-replacements-stay-new.md).

**Test.** `TestReplacementsAreNotNewWhoeverBootsFirst` in `internal/protocol/labeltest`, with clocks set and unset. The finder's script passes on real processes.

**On the way.** Dating such a fall by the hub's boot was thought through and not built. It needs a clock at boot, and lets a wiped router that boots a moment sooner pass for old.

**Cost.** None beyond 131's.
