# 881: ten slow lines that lose 70% withhold the answers of 1,000

Status: open, and much rarer: about one id in 15 is lost, for over half.

**Found by** a model checking what [the back-off](../storms.md) costs slow lines. It breaks promise 6.

**Rate.** Ten routers lose 70% and hold packets for up to 0.7 s. Five seeds answered 37% before the back-off and 40% with it. No answer was wrong.

**Cause.** Each of eight third attempts that were read had two or three doubts: judges' verdicts, and in five that of a router which found no mixer. None was of a record that a mixer held, so it is not of the kind of [1240](1240-doubts-outlast-the-attempts.md). With [those mends](../sick-machines.md), seven seeds from 34100 answer 53%.

**The cause behind those.** The same ten lines without their delay cost no id. Behind a queue a router counted no lost beats, so it never learnt that its line loses packets. It sent one ask a slot, and about ten paced requests for a mixer in a pass.

**Fix.** Behind a queue that is its own, it counts the beats that never came. A line that is then known to be weak is not paced, and a mixer sends it three copies of a reply to a repeated request. See [the options](../whose-queue-and-whose-loss.md).
Eight new seeds from 57100 answer 92.7%, where eight from 57000 had answered 42.6%. Three of the four lost ids were the first after the loss began. None was wrong. It was not played on real processes.

**Cost.** None was seen: 300 B/s for 359, since fewer passes need further attempts.

**Tests.** `TestAnsweredShare/ten-slow-and-poor` has a floor of 75%. `TestARouterBehindItsOwnQueueLearnsWhetherItLosesPacketsToo` is in `presence`, and `TestAWeakLineIsNotPacedByAQueueOfItsOwn` in `submit`.
`TestOpenMissingAnswer/881-` asks for 99%, and is expected to fail.
