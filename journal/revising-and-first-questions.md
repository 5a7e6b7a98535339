# Revisions that undo each other, and the questions that `init` writes

## Removals must be asked for

A revision holds all the questions, and the guide said to edit a copy of the mesh file, so the second revision removed what
the first had added. `revision show` mends the guide, but not an old copy or two operators at once.

A check in `sign` alone misses offline signing and a revision that arrives between `sign` and `submit`. So the node that is
handed a revision checks too, against its newest, and the revision carries what its signer meant to remove. That is a comment
under the signature: a new key would make routers on the released version reject the whole revision. Revisions that arrive by
gossip are not checked, since every router must choose the same one whatever it held before.

Naming the base revision was the other option. It would also catch an old copy that only changes a setting back, which now shows
only in the changes that `preview` and `sign` print; but every hand-written or generated file would need the number.

## Bins

A rank's width is the share of the member's region in the member's bin. On Ofcom's 2,645 lines of March 2023, in 12 regions:

| Field | Bins | Median width | Members within 15 points |
| --- | --- | --- | --- |
| Uplink | 8 (before) | 23 | 24% |
| | 15 | 12 | 72% |
| | **20** | **7** | **83%** |
| | 20, with an edge at 19 | 7 | 88% |
| Loss | 8 (before) | 28 | 15% |
| | 14, none between 0.001 and 0.003 | 10 | 96% |
| | **16** | **10** | **99%** |

Real uplinks cluster at advertised speeds, which no general edges can split; the edge at 19 only fits one British product.
The edges were chosen on these lines, so they were also tried on log-normal ones, where all members are within 15 points and the
14 loss bins gave only 40%. With four regions the template keeps under 200 numbers, and each further region adds 41.

## A first record ahead of the mesh file

A new router has only the mesh file, so a record with a field that a revision had added stopped it. Holding the record back until the router has
joined would keep every typo fatal, but the node would exit a minute after it seemed to start, or never. So new names and category values are kept,
with a warning and a `value_missing` problem. Near misses cannot be refused: `23.05.6` beside `23.05.5` is the usual revision. Wrong letter case,
type and range still stop the start, as does anything on a router that no revision can reach.

## Signing without a node

`revision show` writes the revision's number into a comment, and `sign` goes by that and its own clock. Two signatures of one draft then share a number,
and the mesh would keep whichever has the greater digest, so `submit` refuses a number that the node holds.

## What a revision will cost

Forty real nodes with an epoch of 8 s, in bytes a second a router, at 13 exchanges a second:

| Numbers | Half | Sent | In proportion to the half | The change added for each exchange and answer |
| --- | --- | --- | --- | --- |
| 196 | 207 | 9,600 | | |
| 656 | 620 | 16,862 | 28,750 | 15,130; **16,510** with a quarter more for headers |
| 4 | 11 | 6,928 | 510 | **6,980** |

Most traffic does not depend on the questions, so scaling all of it fails both ways. The base mattered as much as the formula: after seven epochs
a router's average since its start was 18% under its rate, and the earlier estimate came to 75% of what was sent. A young router is now watched for one answer.
