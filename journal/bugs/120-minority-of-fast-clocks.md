# 120: with 20 to 30% of clocks an hour fast, most ids were refused, and a router was left out
Status: fixed.

**Found by** a model testing lines and NAT, on 40 real processes. Half or all ids were refused, and 39 of 40 was served.

**Cause.** A node leapt to wherever most of its five to eight votes lay. With 30% wrong, one sample in ten has a wrong majority, so some router was always leaping and losing its history. Reading the code also showed that a leap in a process's second slot dropped its record without a doubt.

**Fix.** A small sample only opens a dispute, and a leap needs a fresh ballot of up to 32: see [steering and leaping](../steering-and-leaping.md). Every leap after the first slot leaves the router in doubt.

**Tests.** `TestCase/many-clocks-an-hour-fast` and `TestWhichTimeTheVotesFavour`. The reproduction passes on real processes. With 1,000 simulated routers, 30% of them an hour fast, four seeds answered nothing before and 94% after. A later run of the same seeds answered all, and counted no leap.

**Cost.** See the design's entry: 120 to 123 have one fix, and were not measured apart.
