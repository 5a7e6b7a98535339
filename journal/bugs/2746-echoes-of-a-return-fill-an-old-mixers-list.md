# 2746: a polite upgrade from `b1624841` said `partition` for an id or two

Status: fixed. The label erred toward `partition`.

**Found by** a model testing upgrades on real processes, in 4 of 9, and traced by the model that mended the label.

**Cause.** A router's links also hand in its return. That release's mixers sort the two moves as equal, so their repeats lay interleaved and were not dropped. Each exchange doubled them, until they filled the 16 places and crowded out the leaves and starts.

**Fix.** A link's copy has a bit beyond the tag, so that it sorts apart. That release then ignores it, as it has no such rule.

**Test.** `TestAReturnAndItsEchoFillNoListOfTheFormerRelease` in `scope` fails without the bit. With the finder's script, 5 of 8 runs had such repeats before, and none has now.

**Cost.** None. Three polite stops within two ids are still a fall, and its label may last an id longer than it. This is not [2335](2335-untraced-partition-after-an-upgrade.md), whose releases had no such moves.
