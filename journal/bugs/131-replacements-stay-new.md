# 131: after replacements, a restart of all labeled a complete mesh without end

Status: fixed.

**Found by** a model testing disks and restarts. Three of five were replaced with the count steady. After a restart or an upgrade of all, five said `partition` of five.

**Cause.** The count never moved, so every disk's memory was older than the three. By dates they were new routers that had made up a fall.

**Fix.** A router that has been counted on a side of half the size or more, other than a minority, is never new. Its disk is written when that first holds. An earlier program's disk with such a memory counts as a member's.

**Test.** `TestReplacementsAreNotNewAfterARestartOfAll` in `internal/protocol/labeltest`; `TestNewRoutersMakeUpNoHalfThroughAnyRestart` guards the other way. The finder's script passes on real processes. It also passes as an upgrade from 7d73c8b and from 81f6c7e.

**Cost.** At most one more write in a router's first epochs, and one each time its mesh doubles, within the budget.
