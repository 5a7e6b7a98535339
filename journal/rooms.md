# Rooms: the wire, the label and mesh time

**The problem.** `internal/protocol` had over 18,000 lines without tests, against an aim of 12,000 without moving or packing code. The root package decided for the clock and for the label, and any rule could read the label's whole memory.

**The aim for lines is not met, nor approached.** On [ties](ties.md), where these rooms were first built, the format saved 372 lines and the new borders cost about 200.

**Only the first room has shipped.** The other two are in [patches/rooms.patch](patches/rooms.patch), against `2f61e809`. They were held back because fixes of wrong answers were under way in the same files.

| Room | What it is |
| --- | --- |
| `codec`, `wire` | A message's struct is its layout ([packet-format](packet-format.md)) |
| `label` | Owns the router's memory, origin, goodbyes and word. The node holds none of it, and no other room may import it |
| `timesync` | Owns the polls, disputes and leaps that were the node's |

Moving the label and the clock left the simulator's JSON the same, byte for byte, on the real day at 1,000 routers, and the summary the same on 66 scenarios of the swarm.

## The label still feeds back, by one narrow way

I had meant to give the other rooms the plain last count. But the turn and the sampler each need to know that the side is *short*, and of how many: a minority that mixed as a small mesh would draw everyone's records when its cut healed.
That number is the label's `Usual`, and any other way to keep it would be a second label. So they get a `scope.Headcount`: the last answer's epoch, count and joiners, and `Usual`.
Mixers still read the whole memory that they carry, and the blackout rule and `vouches` that of a result.

## What could be deleted

My guess was that much of `sampling` and `meshtime` hardly fires. It is wrong: on ties, about 200 scenarios of up to 60 routers ran 96% of the protocol's statements.
So a rule can go only if a mesh does as well without it. These all switch on size. Answered in %, on ties, on 148 scenarios in three families; none was wrong.

| Switched off | Plain | 8e12 | 9e12 |
| --- | --- | --- | --- |
| Nothing | 87.9 | 88.8 | 96.6 |
| `seekGateway` | 88.0 | 87.2 | 96.4 |
| `askProven` and `recallRecent` | 87.3 | 88.7 | 96.8 |
| `goRound` | 88.5 | 88.9 | 96.6 |
| News in haste | 88.1 | 87.2 | 96.3 |

That is too few to see what those rules are for, which is rare omissions. All were kept.

## What is left

1. Try those rules off one at a time, on 10,000 scenarios. Together they are about 150 lines, so 12,000 needs a simpler roll call and hand-in, not weeding.
2. The root still decides who mixes (`pass.go`), what is served (`serve.go`, `belief.go`, `blackout.go`), and what becomes of other questions and of doubts (`dissent.go`, `onward.go`). Each is a room.
3. A mixer cannot run alone: it asks `presence` 23 things. On ties an interface named them, and `mixing/alone_test.go` ran nine passes of 40 bare mixers in 0.6 s. Both are in `patches/ties.patch`.
