# 059: a crowd of joiners, or a limit of the host, costs answers

Status: open, tried.

**Found by** a model checking the platform ([platform-check](../platform-check.md)).

**Rate.** When 600 join 20 at once, and each handles 200 packets a second, none of the next four ids is answered, in 3 of 3 seeds.

It does not drain: the tenth id is refused too.

**Cause.** All newcomers ask the same few routers. Those stay swamped and ration their replies, so few joiners pass a reach check and become each other's contacts.

**Tried.** [A patch](../patches/checks-pass-a-crowd.patch) exempts reach checks from the rations, and has a hub pass them to its links. About 500 reached joiners, but no id was answered.
Probably more is needed: a search asks for no contacts, and a router that has been alone is not picked as a link. The limits of the host were not tried.
The same scenario showed [501](501-crowded-out-joiner-counts-itself.md).

**With [the back-off](../storms.md),** in mid-work, one seed still answered nothing. The hubs drop nine packets in ten, so few joiners get a late reply to back off by.

**Test.** `TestOpenMissingAnswer/59-` in `internal/lab/sim`, expected to fail. Small socket buffers, a full connection table, mixed address families and a side with no open port have none here.
