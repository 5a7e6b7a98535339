# 059: a crowd of joiners, or a limit of the host, costs answers

Status: fixed where the machines can carry the mesh on a calm day. Open where one flood fills them.

**Found by** a model checking the platform ([platform-check](../platform-check.md)).

**Rate.** When 600 join 20 at once, and each handles 200 packets a second, none of the next four ids is answered, in 3 of 3 seeds.

It does not drain: the tenth id is refused too.

**Cause.** All newcomers ask the same few routers. Those stay swamped and ration their replies, so few joiners pass a reach check and become each other's contacts.

**Tried.** [A patch](../patches/checks-pass-a-crowd.patch) exempts reach checks from the rations, and has a hub pass them to its links. About 500 reached joiners, but no id was answered.
Probably more is needed: a search asks for no contacts, and a router that has been alone is not picked as a link. The limits of the host were not tried.
The same scenario showed [501](501-crowded-out-joiner-counts-itself.md).

**With [the back-off](../storms.md),** in mid-work, one seed still answered nothing. The hubs drop nine packets in ten, so few joiners get a late reply to back off by.

## The real cause

The cause above was a wrong guess. Joiners add no machines, so the scenario puts 31 routers on each of 20, and not one. With a machine for each router, the unchanged code answered from the joiners' first id on (one seed).
And 620 routers that start calmly on those 20 machines answer nothing either: one flood is about 370 packets for a queue of 60.

The lasting state showed on machines of 600 packets a second, which answer every id of a calm mesh. After the crowd they answered none for over four epochs, at 20 times the calm packets.
A queue shows by a round trip that is longer than usual, and a joiner's first ones were already over a second. So no joiner backed off. Each took the drops for a lossy line, and sent more copies.

**Fix.** No round trip of over E/130, the longest for which the promises hold, is taken for the usual one. See [the options](../whose-queue-and-whose-loss.md).
In ten new seeds, all 620 answer within two epochs of the crowd. The two ids that the crowd falls into are still lost, and in two seeds a third. It was not played on real processes.

**Cost.** A router whose round trips all take over about E/70 is paced for good. Round trips of 600 ms at a 48 s epoch still answer every id.

**Left.** At 400 packets a second a calm mesh answers 60%, and after the crowd 17%. At 200 neither answers.

**Tests.** `TestTheMeshAnswersWithinTwoEpochsOfACrowd` in `internal/lab/sim`, and `TestAQueueThatARouterHasAlwaysKnownStillPacesIt` in `env`. `TestOpenMissingAnswer/59-` is unchanged, and expected to fail.
Small socket buffers, a full connection table, mixed address families and a side with no open port have no test here.

## Two more attempts

At 400 packets a second, a calm mesh of 620 now answers 47%, and after the crowd none of eight ids, at 1,100 B/s. The queue holds 120 packets and a flood is about 470, so every flood is cut short.
That queue is never longer than 300 ms, and it takes E/80 to be swamped. So routers pace themselves, but do not take the queue for a shared one. Most packets are doubts that routers without a mixer send on, and further floods.

| Three seeds | B/s | Ids answered after the crowd |
| --- | --- | --- |
| Unchanged | 1,150 | 0 |
| Nothing is sent on behind any queue | 1,050 | 0 |
| Swamped from E/300 on | 320 | 0 |

The second ends the storm, but the mesh then always counts as overloaded. Neither was kept. Making a flood fit such a queue, by spreading it over its slot, was not tried.
