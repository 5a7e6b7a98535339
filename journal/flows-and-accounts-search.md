# Searching for holes in the flows and accounts

This is about [the engine that did not ship](ask-one-mixer.md), and its tests are at that commit. Its bound was tested by someone who had not written it. It had four holes and one panic.

## How

The tests in `internal/protocol/mixing` run whole nodes in memory. One record is an outlier that moves the mean by 4% to a hundredfold.
Roles are cast around it as the pass unfolds: its primary, the backups, the first partner to take half of it, the collector, the holder of its doubt.
A fault strikes a role a while after some role has sent some kind of message. Each count and mean that is served must fit a set of routers that the promises allow.
Each test has a floor for the share of histories whose faults all struck. It also has one for the share answered, or, where a whole group is lost and the epoch must be refused, its first history must be answered again within four ids.

    go test ./internal/protocol/mixing -v -long 25 -seed 200000
    go test ./internal/protocol/seal -v -long 20

## What broke

| History | Wrong | Cause | Fix |
| --- | --- | --- | --- |
| A primary and its backups crash at once among 100 mixers; or only lagging backups are left | 2 of 20; 4 of 36 | The partners could leave their flows nowhere, so they dropped out in silence. Their own backups answered for them, and nobody missed the group | A mixer that owes a flow says that there is no bound before it drops out |
| A group crashes just after a router has chosen it, with 120 ms of delay, or the holder of the doubt crashes too | 7 of 500 | No partner knew the group yet, and the doubt was not safe by the closing | A mixer invites records only once a mixer outside its group would miss it |
| A mixer takes half of the outlier and crashes; a cut of E/13 then takes the giver and the collector, among 1,500 mixers | 2 of 5, a mean of 150 for 200 | The giver had cleared, and its flow was with the collector alone. Another backup reported the records without it | Records without flows are no account: that backup reports no bound |
| A primary is cut off from three backups, and the fourth crashes in the roll call | 13 of 90 | It never mixed, so no partner missed it. The fourth backup's replies kept it from sending a doubt | A backup that gets the primary's own record announces the group |
| One mixer answers at two addresses | a panic | It was picked twice, so there were more backups than peers | Picks are by id |

The random search found the second and the fourth. The first came from a history of the old engine, and the third from reading.
Small meshes hide the first and the third, since any loose term there forces another attempt.

## After the fixes

| Test | Histories | All faults struck | Answered | Wrong |
| --- | --- | --- | --- | --- |
| 24 named histories, the old engine's among them | 3,375 | 3,358 | by case | 0 |
| One crash, pause or cut, among 2 to 200 mixers | 1,000 | 939 | 945 | 0 |
| Two | 2,500 | 1,429 | 2,305 | 0 |
| Four (`-faults 4`) | 1,500 | 622 | 1,244 | 0 |
| A primary with all its backups | 1,600 | 1,169 | 325 | 0 |
| A group, then the holder of the doubt | 300 | 280 | 0 | 0 |

1,500 runs with garbled and replayed packets ended without a panic.

By reading, the bound does not survive these. No test aims at them:

- A group fails together with every outside mixer that has been told of it. Early in a pass that may be one.
- A primary crashes, its partners leave their flows with two different backups, and one of those is then cut off with all that gave to it.

## The chance that a term misses a mixer

A mixer's own term goes to all of its partners when it freezes, ten timeouts or more before the swaps are counted. The worst term is one reported at `Final`.

Let L(k) be the mean number of mixers that lack it after their kth answered swap. A mixer trusts its sketch after S = 18 swaps among 60,000, so the chance that any of them misses the term is at most L(S).
Once most have the term, a mixer stays without it only if its next partner lacks it too. That is ever less likely, so the factor L(k)/L(k-1) falls with k, and the last that can be measured bounds the rest:
L(S) ≤ L(k) × (L(k)/L(k-1))^(S-k). The fall is measured, not proved. It is slower than squaring, because the tail is made of the terms whose first few packets were lost.

The simulation has 8 picks for each mixer, 3 asks a timeout, replies two asks later, and independent loss each way. Each row has about 10,000 terms.

| Loss | The term starts with | L(11) | L(12) | L(13) | L(14) | L(15) | L(18), at most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2% | one mixer | 9,660 | 1,350 | 49 | 0.53 | 0.0023 | 2e-10 |
| 10% | one mixer | 5,940 | 1,390 | 177 | 12.7 | 0.66 | 3e-5 |
| 2% | its partners too | 0.38 | 1e-4 | | | | 1e-18 |
| 20% | its partners too | 38 | 1.8 | 0.04 | 0.0005 | | 2e-10 |
| 30% | its partners too | 45 | 5 | 0.35 | 0.017 | 0.0004 | 4e-8 |

Counting only answered swaps does not make up for loss: the luckiest mixers finish while the term is still slowed. So a mixer sends its late terms to all partners at `Final`.

Suppose that in every epoch 16 mixers report a term at `Final`. At up to 20% loss, a term then misses a mixer in 3e-9 of epochs; at 30% in up to 6e-7.
The sketch's margin fails once in 26 million for each of 4 classes in 4 attempts, or 6.2e-7. The sum is under one in a million up to 20% loss.
This assumes that picks are uniform, that the leader's estimate of the depth is right, and that no cut falls during the swaps; the 60% rule is for those.
