# 3412: a filter that was signed without a unit was read in any later one

Status: fixed.

**Found by** a model testing the clients, on real processes. `count where up < 25` was signed while `up` had no unit. One revision gave it Mbit/s and the next kbit/s. The text was then accepted, and counted 0 routers for 2.

**Cause.** A field's first unit is no change, and the text named no unit, so every unit passed for the first.

**Fix.** The text now says that the field had none. It is refused unless the revision's lineage shows that the present unit is the field's first.

**Test.** `TestAFilterThatWasSignedWithoutAUnitIsReadOnlyInItsFieldsFirst` in `query`. On real processes the tester's case is refused with its cause.

**Cost.** A line in such a text. A text that `b1624841` has signed names no units, and is read as before for its 24 hours.
