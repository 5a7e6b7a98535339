# Rooms: the wire, the label, mesh time and sampling

**The problem.** `internal/protocol` had 18,051 lines without tests, against an aim of 12,000 without moving or packing code. The root package decided for the clock and for the label, any rule could read the label's whole memory, and a mixer could not run without an overlay.

**The aim for lines is not met, nor approached.** The format saved 372 lines and the new borders cost about 200, while surveys and one-off questions brought the total to over 19,600.

| Room | Now |
| --- | --- |
| `codec`, `wire` | A message's struct is its layout ([packet-format](packet-format.md)). `wire` and `scope` lost 843 lines, and `codec` costs 471 |
| `label` | Owns the router's memory, origin, goodbyes and word. The node holds none of it, and no other room may import it |
| `timesync` | Owns the polls, disputes and leaps that were the node's |
| `mixing` | Names what it asks of the overlay in an interface. `alone_test.go` runs 40 bare mixers in calm, loss and crashes, nine passes in 0.6 s |

Moving the label and the clock left the simulator's JSON the same, byte for byte, on seven scenarios of 40 routers, and the totals the same on 48 of the swarm.

## The label still feeds back, by one narrow way

I had meant to give the other rooms the plain last count. But the turn, `foundAll`, the canvass and the sampler each need to know that the side is *short*, and of how many: a minority that mixed as a small mesh would draw everyone's records when its cut healed.
That number is the label's `Usual`, and any other way to keep it would be a second label. So they get a `scope.Headcount`: the last answer's epoch, count and joiners, and `Usual`.
Three rules read more: a mixer does not wait for those that said goodbye, the blackout rule reads a result's `Most` and `Before`, and `vouches` its `Guessed`.

## What could be deleted

My guess was that much of `sampling` and `meshtime` no longer fires under ties. It is wrong. `deadcode` finds one function, `wire.AppendAhead`, whose first sender is still to come.
About 200 scenarios of the swarm, of up to 60 routers, run 96% of the protocol's 6,405 statements. Nearly all the rest is for IPv6, full tables, founding, old disks and malformed input.
Only a Welcome's `Room` and `Able`, and a counter of probes, were left over from the flood.

So a rule can go only if a mesh does as well without it. These all switch on size. Answered in %, on 148 scenarios from offset 430,000 in three families; none was wrong.

| Switched off | Plain | 8e12 | 9e12 |
| --- | --- | --- | --- |
| Nothing | 87.9 | 88.8 | 96.6 |
| `seekGateway` | 88.0 | 87.2 | 96.4 |
| `askProven` and `recallRecent` | 87.3 | 88.7 | 96.8 |
| `goRound` | 88.5 | 88.9 | 96.6 |
| News in haste | 88.1 | 87.2 | 96.3 |

That is too few to see what those rules are for, which is rare omissions. With the first four off together, on the engine as it was before surveys, four tests of sites and outskirts in `mixing` served a wrong count on one seed each, against one test with them on.
Those tests also fail on a seed now and then after any change, so this proves little either way. All were kept.

## What is left

1. Try those rules off one at a time, on 10,000 scenarios and `TestBridges`. Begin with `seekGateway`, whose gateway the overlay now finds; it only feeds `Confined`. Together they are about 150 lines, so 12,000 needs a simpler roll call and hand-in, not weeding.
2. The root still decides who mixes (`pass.go`), what is served (`serve.go`, `belief.go`, `blackout.go`), and what becomes of other questions and of doubts (`dissent.go`, `onward.go`). Each is a room.
3. `mixing` is not yet named `aggregate`, asks the overlay twenty things, and imports it for one constant.
4. The codec takes 10% of the simulator's time, where the methods took 4%. A fifth of that is finding a type's layout and an address's method.
5. Nothing sends two messages in a datagram yet. The simulator's counts by kind, `wire.IsAsk` and the envelope go by a datagram's first byte, and must use `wire.Cut` first.
6. Results as differences, a shorter envelope and tighter hand-ins are not begun. A result is 324 of an answer's 3,700 bytes at 3,000 routers, and the sender's id 8 bytes in each of 35 packets. **The envelope cannot grow, so change it before format 6 is released.**
