# 185: an upgrade revived values that had been dated 1970, however old
Status: fixed.

**Found by** a model testing the fix of [114](114-values-dated-1970.md), which caused it.

**Cause.** The fix took such a date for none, so that misdated values would count again. But nothing says that they are fresh.

**Fix.** A date that an earlier program wrote is taken as it stands. The changelog says to set such values again.

**Test.** `TestAnUpgradeRevivesNoValue`. The reproduction passes on real processes.

**Cost.** A misdated value stays missing until its next measurement.
