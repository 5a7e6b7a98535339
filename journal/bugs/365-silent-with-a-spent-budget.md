# 365: a router whose line had flapped stayed silent for up to an epoch, and was left out

Status: fixed.

**Found by** a model tracing the real day's [overlooked routers](../overlooked.md). A router's line came back, and it sent nothing for 30 s. An epoch began meanwhile, and took that silence for a dead line. The real day hid it, since its count is not exact. With 24 flapping lines among 700, five of six seeds served an exact count that was one short. Among 350 it was only doubted. It needs no loss besides the flapping.

**Cause.** Asks of silent links use up the part of the budget that searches must leave alone. The exception for that needed either a whole sweep since the last packet or a recent reply. A line that came back for a moment had ended the first and outlived the second. With its links gone, the router had nobody to send to until the budget had refilled.

**Fix.** A router that is short of links and has had no reply for two slots sends its three probes a slot too.

**Test.** `TestARouterWithoutLinksOrBudgetStillProbesInEverySlot` in `sampling`, and `TestCase/line-flaps-until-the-budget-is-spent`. None of its six seeds is wrong now, nor any of 12 with other times and 55% loss.

A model testing the fix ran 700 real processes once with each program. Five routers stayed silent for 0.38 to 0.6 epochs before, and one id counted at most 696. Afterwards none was silent for over 0.06.

**On the way.** Two first cases, of 100 to 300 routers, showed only refusals, and nearly made this look like a matter of availability. The lead had been put aside as chance on a lossy line.

**Cost.** 36 packets an epoch from a router that is alone, within the budget. It refills a fifth slower meanwhile.
