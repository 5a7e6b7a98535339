# 1340: the strain of one of two mixers drains away

Status: fixed. It gave a wrong count.

**Found by** the swarm, as `swarm:8000003201232` at `05dba313`, and traced by a model.

**What happened.** Seven routers lost 90% of their packets for 0.08 E of a pass. Two could not hand in, and gave doubts that rested on silence. Those count for nothing in a calm pass, so strain must stop this one.
Both working mixers were over the share of 0.35 for a while. Then one held 0.38 and the other 0.25, they averaged that, and the count was served without the two.

**Cause.** Strain is averaged outside the ledger. A mixer takes in its partner's value even if its own never arrives, so loss, the very thing that it signals, drains it.

**Fix.** Two mixers that have under four executors between them take the larger value. One of two is over the share anyway.

**Cost,** by itself. `founder-with-a-wrong-clock` answers 98.3% of 1,000 seeds either way. In new swarm scenarios of up to eight routers, from offset 3220000, 317 ordinary ones answer 87.5% for 87.4%.
365 in homes answer 79.7% for 79.8%, with 14 slow recoveries for 10. None was wrong either way.

**Test.** `TestLostRepliesDoNotDrainTheStrainOfAPair` in `mixing`. Before, 30 of 40 seeds issued a candidate, and now none.

## Among three or more

A repeated reply carried the strain that its sender had by then, and each end took the mean with whatever it had. With one mixer's replies lost for four hops, six routers kept between 50% and 139% of its strain.
Now each line holds the strain that was told, and both ends swap halves of that, as they do of the balance. All eight seeds keep 100%, at no cost in packets. `TestLostRepliesDoNotDrainTheStrainOfSeveralMixers` shows it.

A line that only one end ever books still loses its share, and widens the bound by its amount. The other shares that mixers average, such as the falls, still take the plain mean.
