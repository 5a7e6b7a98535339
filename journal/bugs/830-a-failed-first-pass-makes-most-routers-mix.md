# 830: a failed first pass makes most routers mix

Status: the extra mixing is fixed ([storms](../storms.md)). Open: about one new mesh in 150 loses its first passes.

**Found by** a model comparing the bad days before and after [stated founding](../stated-founding.md), on the real day with 10,000 routers, `--epoch 40s --seed 8100`. The first three ids were lost, and a router sent 2,350 B/s over the first two epochs. No answer was wrong.

**Cause.** The first winner had no winner of its own in its first two slots, so 9,814 routers were in doubt against its measure, and nobody issued a candidate. Their doubts reached their links, each of which took the sender for a router that finds no mixer. 5,440 stood in for the next pass, and 3,615 for the one after.

**Rate.** Among 400 routers, over 50 stood in after the first pass in 5 of 200 launches, and in none of 200 before that change, where the most was 28. Over 1,000 doubts were given in 8 and 6. The two of the five that were read had a usable measure, so they have another cause.
No rule of that change was found to bear on either, but chance has not been shown to explain the difference.

**Tried.** The deleted survey had delayed a first candidate. But with that held back until E/9, four of the five still had over 120 stand in. In one, 287 routers of two mixers had no receipt.

**Test.** `TestAFirstPassWithoutReceiptsLeavesFewMixing` in `internal/protocol/labeltest`. It failed alike before that change.

**Still open** is the lost pass. About one launch in 150 of 300 routers on the real day's lines has its first answer later than two epochs, as `sim scenarios/real-day.json --nodes 300 --epochs 1 --epoch 40s --seed 940058` had at `fdfe50d1`. That seed is not traced.
`TestOpenANewMeshAnswersWithinTwoEpochs` in `mixing` is the expected failure. It builds the cause above, by losing the beats until the first whole epoch is two slots old.
