# 1453: among many mixers, a site is still left out when its go-between fails

Status: open. It is what remains of [1451](1451-site-that-nobody-watches.md), and has been seen only by construction.

**Found by** the model that fixed that bug.

The roster has 64 bits. It misses a site of five if the other mixers have all of their bits: by calculation in 1 pass in 15,000 among 10 others, 1 in 130 among 30, and 1 in 3 among 100.
No roster is kept where the last count is over 640, or once a mixer of an earlier release has taken part.
Where mixers are many, a few that can reach only each other must still find each other as executors. A site of five beside 200 gave no wrong count in three seeds; why was not traced.

**Not tried.** A roster that grows with the number of mixers, sent only in a pass whose count is not the usual one.

**Test.** `TestAGoBetweenFailsWhereNoRosterIsKept` in `mixing`, an expected failure, in which one mixer keeps no roster.
