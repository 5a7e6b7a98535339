# 2143: a half-upgraded mesh lost its maxima

Status: fixed. It came with the fix of [2030](2030-crashed-router-in-exact-extremes.md), and was in no release.

**Found by** a model testing that fix. With half of twelve routers on b1624841 and no fault, `max` was refused in four questions of five, and top lists lacked their top. All was marked, and nothing false.

**Cause.** A value is struck unless a mixer marks it as held, and older mixers mark none. That had been taken for a fair price, but an upgrade lasts weeks.

**Fix.** A newer mixer always sets one bit. A swap without it is an older mixer's, and whoever gets one takes all values for held, and passes that on.

**Test.** `TestTheSealStrikesUnmarkedItemsUnlessAMixerMarksNone` in `mixing`.

**Cost.** Until the last mixer is upgraded, one of the older ones that fails can leave its value in a list, as in that release.
