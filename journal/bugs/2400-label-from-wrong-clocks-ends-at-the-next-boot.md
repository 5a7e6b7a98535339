# 2400, 2401: a label that began on wrong clocks ended at the next boot

Status: fixed. What is left is a limit: clocks that are first set during a power cut end a fall's 24 hours early.

**Found by** a model testing lines and clocks, on real processes. The disks were last written 30 hours ago, as in any steady mesh. After a power cut five of eight booted with unset or slow clocks, and said `partition`. After a second, with right clocks, they said `whole`, a minute after the fall.

**Cause.** The fall was dated just after the disks' last write, so the second boot took it to be 30 hours old.

| Bug | What was missing | Fix |
| --- | --- | --- |
| 2400 | The clocks had been set in between. That moved the label's dates, but only in memory | A label's later date is worth a write |
| 2401 | No process saw the clocks set. The disk showed that its dates had been ahead of its clock, and that was ignored | The gap after such a memory ages nothing, if the label began with that boot. Otherwise it counts less by as much as the clock was behind |

**The first fix caused 2460,** which a model testing the core found on real processes. It ignored every gap once the dates were ahead, and they stay so for good after one step back. A day without power then ended no fall. `TestADayWithoutPowerEndsAFallThoughTheClocksWereOnceSetBack` has that.

**Test.** `TestALabelThatBeganOnWrongClocksOutlastsABootWithRightOnes` in `labeltest` has four forms. The three that it began with all failed before. Both of the finder's scripts pass on real processes.

**Cost.** One write of the state when the clocks are set under a label. It comes with the next answer, and within the flash's ration.

**What no router can tell.** Clocks that resume where the disk was written, and are first set during a power cut, look like right clocks and that many hours without power. A fall on a side of half then ends that much early. `TestOpenAFallOutlastsClocksThatAreSetWithoutPower` is expected to fail.
