# 1423: one to three strays cost the majority the first id of a cut

Status: open. It is within promise 7.

**Found by** a model accounting for the lost ids of `region-cut` ([the long list](../long-list.md)). It is now the commonest cause of the majority's.
A router that found no mixer is not listed, since others may be behind it. Its term is 0.13 in a large region and 1.05 in the smallest, and the sketch doubles that. So whether the id is refused depends on the stray's region, and not on who is behind it.

**A patch, not proven.** [1423-list-strays](../patches/1423-list-strays.patch) lists strays in the further attempts of 4,800 routers or more. It serves all three lost ids (seeds 36100, 36101 and 36103, which guided it), and none is wrong.
The first id of a cut is where routers get overlooked ([1422](1422-a-run-of-dead-contacts.md)), and these refusals hide some of that. It needs a few hundred cuts, old against new, with wrong answers counted.

**Test.** `TestOpenOneStrayCostsNoAnswer` in `mixing` is expected to fail. `TestTheDoubtOfARouterWithoutAMixerIsNotListed` states the present rule.
