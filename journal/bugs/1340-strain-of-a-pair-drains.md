# 1340: the strain of one of two mixers drains away

Status: fixed for a pair. It gave a wrong count. What is left: among three or more mixers, loss can still drain the strain.

**Found by** the swarm, as `swarm:8000003201232` at `05dba313`, and traced by a model.

**What happened.** Seven routers lost 90% of their packets for 0.08 E of a pass. Two could not hand in, and gave doubts that rested on silence. Those count for nothing in a calm pass, so strain must stop this one.
Both working mixers were over the share of 0.35 for a while. Then one held 0.38 and the other 0.25, they averaged that, and the count was served without the two.

**Cause.** Strain is averaged outside the ledger. A mixer takes in its partner's value even if its own never arrives, so loss, the very thing that it signals, drains it.

**Fix.** Two mixers that have under four executors between them take the larger value. One of two is over the share anyway.

**Not done.** Among three or more mixers the mean can still drift either way. No wrong answer is known to follow from that.

**Cost,** by itself. `founder-with-a-wrong-clock` answers 98.3% of 1,000 seeds either way. In new swarm scenarios of up to eight routers, from offset 3220000, 317 ordinary ones answer 87.5% for 87.4%.
365 in homes answer 79.7% for 79.8%, with 14 slow recoveries for 10. None was wrong either way.

**Test.** `TestLostRepliesDoNotDrainTheStrainOfAPair` in `mixing`. Before, 30 of 40 seeds issued a candidate, and now none.
