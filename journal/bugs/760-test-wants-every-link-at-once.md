# 760: A test wanted every link by the first answer

Status: fixed.

**Found** by CI, once: in `TestMemberCommands` one of four routers said "2 linked, 3 known" 1.5 epochs after the start, though all four had been counted.

**Cause.** The test was wrong. A router links to a peer that answers a random probe, and prefers one that has proved that it can be dialled and whose line is not slow. Nothing promises when the last link is made, and no answer needs it.
Of 3,000 simulated starts of four routers on a perfect network, 4 lacked a link once all had answered. All had every link after 1.6 epochs. On real processes one was seen to come 94 ms after the check.

**Fix.** The test [waits for the third link](../replaced-tests.md#tests-that-failed-by-chance). The product is unchanged.

**A wrong guess.** The failed run's last statuses also said "2 linked", which looked like a link that never came. The fourth router had left by then.
