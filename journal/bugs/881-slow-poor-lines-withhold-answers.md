# 881: ten slow lines that lose 70% withhold the answers of 1,000

Status: open.

**Found by** a model checking what [the back-off](../storms.md) costs slow lines. It breaks promise 6.

**Rate.** Ten routers lose 70% and hold packets for up to 0.7 s. Five seeds answered 37% before the back-off and 40% with it. No answer was wrong.

**Cause.** Each of eight third attempts that were read had two or three doubts: judges' verdicts, and in five that of a router which found no mixer. None was of a record that a mixer held, so it is not of the kind of [1240](1240-doubts-outlast-the-attempts.md). With [those mends](../sick-machines.md), seven seeds from 34100 answer 53%.

**Test.** `TestOpenMissingAnswer/881-` in `internal/lab/sim`, expected to fail.
