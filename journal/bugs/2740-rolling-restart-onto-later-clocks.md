# 2740: a rolling restart onto later clocks ended a fall

Status: fixed. A side said `whole` falsely.

**Found by** a model testing clocks, as a lead, and built by the model that mended the label. Eight fall to five. The five are restarted one by one with clocks 30 hours later, and say `whole`.

**Cause.** Only a process that an answer had counted could tell a pass that the time had leapt. If all of those were gone before the next answer, the gap passed for a power cut.

**Fix.** A peer's vote says since when its time has run unbroken. If that is from before a router's last answer, it shows that answer's true age, and the router tells of a later leap from that time.

**Test.** `TestARollingRestartOntoLaterClocksEndsNoFall` in `labeltest`. Five of its six spacings failed before.

**Cost.** No bytes. If no answer comes during the restart, the label's age since the disks were written is dropped with the leap, so it lasts longer.
If all are off at one moment, that is a power cut, and [no router can tell](2400-label-from-wrong-clocks-ends-at-the-next-boot.md).
