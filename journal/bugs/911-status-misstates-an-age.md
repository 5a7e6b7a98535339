# 911: the status gave a fresh value a false date, and the wrong advice

Status: fixed. The value itself counts too, if a time service put the clock right before its router rebooted, or three peers ran on through that ([3066](3066-value-lost-when-clocks-are-set.md)). Without one it stays missing, as part of [263](263-right-date-thrown-away.md).

**Found by** a model testing the operator's tools. Six routers booted 104 days behind, two got a value, the clocks were put right, and all lost power. Both values, a minute old, were then "set at" the stale date, with no word of the leap or of a remedy. In a mesh of one a single reboot does it.
A value that only waited for the clocks to be set was told "set it again", which for an old measurement would make it look fresh.

**Cause.** A bound that allows for a leap was worded like a date, and all unknown ages shared one piece of advice.

**Fix.** The status names the leap, and says of each unknown age what ends it. The changelog lacked the new rule altogether, and has it now.

**Test.** `TestAValueWhoseAgeIsUnknownIsMissingAndTheStatusSaysWhy`.

**On the way.** Going by the later date would keep the value, but every clock then reads as in [300](300-time-ahead-hides-time-off.md), where it had expired.

**Cost.** Nothing.

## The value itself

After a leap both dates were kept, since a leap may as well be to a wrong time. It is not, if the kernel says that a time service keeps the router's clock and that clock shows mesh time. The first date is then dropped. To be wrong, most of the side's clocks would have to be wrong alike, which [the promises](../../docs/promises.md#what-the-bounds-assume) already leave out, and their time service too.

**Test.** A row of `TestAValueWhoseAgeIsKnownExpiresOnTime` in `mesh`. Five real routers booted 104 days behind, were put right and lost power: the value counted with the flag, and not without. The flag was given through `TIDEPOOL_LAB_CLOCK` there; both forms of the Debian service read the kernel's own in an emulator. OpenWrt's time service needed [2830](2830-busybox-time-service.md).

**Cost.** One more write of the record after such a leap, and the Debian unit allows `adjtimex`, which without a capability only reads.

For clocks that were set by hand, `TestOpenAFreshValueCountsAfterARebootWhateverClockDatedIt` in `mesh` is expected to fail.

The designs that would remove rules are weighed in [263](263-right-date-thrown-away.md#designs-that-would-remove-rules). One is particular to this bug: keep only the last date, whoever set the clocks. That is bug [281](281-wrong-time-overwrites-right-date.md) again, so it was not built.
