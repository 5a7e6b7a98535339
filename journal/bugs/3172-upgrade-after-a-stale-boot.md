# 3172: an upgrade gave old numbers the unit of a revision that applied under stale clocks

Status: fixed. Two rarer forms are [3173](3173-dates-of-an-earlier-release-under-stale-clocks.md).

**Found by** a model testing the changes to ages and units, on real processes. Under `b1624841`, numbers were set in Mbit/s on right clocks. After a power cut the clocks were a day stale, and revision 1 brought kbit/s. After the upgrade all counted as kbit/s.

**Cause.** An answer of the month in the new unit, dated before the number, was taken as proof that the revision had come first. Two dates from different boots prove no order.

**Fix.** That rule is gone, and the number is withheld.

**The vouch.** `--on-time` goes by the same dates, so it gives the wrong unit if it is signed after such a history. What it states now includes that no revision came under stale clocks. The status, the help and the manual say so. No router can check it.

**Test.** `TestAnUpgradeGoesByNoAnswerThatIsOnlyDatedBeforeTheNumber` in `daemon`. It replaces a test that wanted the number to count on the same disk, which is now an expected failure. The finder's script passes.

**Cost.** If revision 1 changed a unit, that field's numbers are missing after the upgrade with right clocks too, until they are set again or vouched for. That is part of [2781](2781-upgrade-withholds-older-numbers.md).
