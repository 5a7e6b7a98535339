# 2522: six routers that drop late in an epoch cost the rest its id

Status: open, against promise 6. It came with the fix of [732](732-one-way-site-amid-loss.md), whose wrong count is the worse bug.

**Found by** `TestABuildingThatDropsBrieflySeldomCostsAnID`. Its 20 drops of six routers among 150 cost 11 ids, where it allows 6. With only the old limit of a fifth put back, they cost 4.

**Cause.** A fall of six routers and 2% in an epoch's last three slots is refused, since a site with a last path looks the same.

**Tried.** Waiting in place of refusing, which did not mend 732.
[Holding the candidate](../patches/wait-for-those-who-dropped.patch) for E/5, and taking off the missing those that have come back and been judged out, lost the same nine ids of the 20 as without. Why was not traced. A router that is back after E/8 may no longer hand in.

**No wait can save a drop that outlasts the answer's time.** In one history six routers drop in the last slots. In another they lose only their paths but for their gateway's, which nothing has used yet, and that fails E/28 after the end. They must then be counted.
The rest get the same packets in both until the six are back. So a reply by E/2 that is right in the second refuses the first, and promise 3 goes before promise 6.

**Test.** That test's limit is now an expected failure. It still holds the ten early drops to the old rate, and fails if all cost over 16, which is the old limit and one id for each that is late.
