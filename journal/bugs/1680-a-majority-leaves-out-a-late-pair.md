# 1680: a majority leaves out a pair that finds it late

Status: open. It is a wrong answer, shown only by construction.

**Found by** the model that mended [1584](1584-a-pair-misses-its-minority.md), with that bug's test on a side of 70 routers in 100.
A cut leaves two of them linked only with each other, and no probe passes between them and the rest for nine slots. The side counts exactly 68.

The test drops those probes, in place of a search that gets no turn. No simulated queue has done this to a majority, where most probes find a peer.

**Why 1584's rule stops at half.** A history of such a pair is that of any router which is back from a cut. A majority that doubted those would lose its answers after every heal.
The rule also leaves out sides that have lost 24 routers or fewer.

**Not tried.** The pair knows that its search was unfinished (`Sampler.Thorough`), and could take the proof out of those slots of its testimony.
Or a search that has found nobody could go before a record's retries in `env/backoff.go`.

**Test.** `TestAMajorityLeavesOutAPairThatFindsItLate`, an expected failure.
