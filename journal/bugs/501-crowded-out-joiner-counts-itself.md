# 501: a joiner that a crowd kept out counted only itself

Status: fixed. That such a joiner has no answer while it is cut off is [bug 11](011-joiners-count-only-themselves.md).

**Found by** CI, in seed 1 of `crowd-joins-at-once` at `59a2188`: one router served 1 for 620.

**Cause.** It got two replies from crowded members, over E/24 apart, and so ceased to be fresh. It never got a link, and heard nothing for the next epoch and a half.

**Fix.** Only a member that has room for a link settles a joiner. Being counted still does.

**Cost.** A joiner that has met only full hubs, and is cut off before its first answer, refuses until it meets the mesh again.

**Test.** `TestAMemberWithoutRoomSettlesNoJoiner` in `internal/protocol/sampling`. That seed is right with this change alone.
