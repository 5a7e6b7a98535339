# 3180: one router whose value waited for the time withheld other fields

Status: fixed. It came with the fix of [210](210-age-unknown-without-a-date.md), and broke promise 6.

**Found by** a model testing the changes to units and ages, on real processes. One router of eight rebooted while fast clocks were put right. A field that three others had just set, and that it never had, was refused everywhere for `max_age`.

**Cause.** The news was one flag, for any field and any number of routers.

**Fix.** It names the fields, and counts the routers by the eight lowest of their lots, which no repeat changes. A field is refused only if a value of it waits, and more routers wait than have it. The rule for unset clocks is unchanged. A router whose own field the result does not name, as behind mixers of `b1624841`, cannot tell how many wait, and refuses as before.

**Cost.** Up to about 20 bytes more in an exchange while values wait, and none otherwise.

**Left.** The routers are counted over all fields, and from eight on the number is an estimate, good to about 40%. Fields that are 64 apart are not told apart. One router can still have a count of 0 refused.

**Tests.** `TestOneRouterWhoseValueWaitsWithholdsNoFieldThatAnotherHas` on real processes, `TestAFieldThatMostLackIsRefusedWhileOlderValuesMayBeFresh` in `tally` and `TestWaitingRoutersCountOnceEach` in `scope`.
