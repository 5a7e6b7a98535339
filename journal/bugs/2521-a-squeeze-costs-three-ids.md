# 2521: a squeeze of all machines costs up to three ids running

Status: open. It came with the fix of [920](920-three-left-out-in-a-starved-reboot-wave.md), and is the lesser bug: those ids used to be served without some running routers.

**Found by** `TestTroubleDoesNotMultiply/squeezed-hand-in`, in two of its three seeds.

**Cause.** The 2.4 s lie in three epochs. In each, about 1% of the 1,200 routers show one slot under another winner, with a sign of a one-way cut. They cannot be counted, and are no longer left out. Churn alone can make the count short too.

**Tried.** Letting the count miss 1% or 2%, which brings 920 back. Doubting those routers was not built: a dozen doubts among 1,200 would probably still cost the small regions' fractions.

**Test.** `TestOpenMissingAnswer/2521-squeezed-hand-in` is expected to fail. `TestTroubleDoesNotMultiply` still holds those seeds to their limits on packets and mixers, and no longer to that on lost ids. `TestASqueezeCostsNoIDAfterItsEpochs` allows them to lose no fourth.
