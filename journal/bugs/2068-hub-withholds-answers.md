# 2068: behind a hub most routers never got a question's answer

Status: fixed.

**Found by** a model testing the figures, with 240 real routers and findings of 10 kB.

**Cause.** Findings went on the budget for revisions, which does not grow with a hub's links, and a router gave up after 12 tries.

**Fix.** They have a budget of their own, which grows by 170 packets an epoch for each link unless the hub is congested. Its burst is as before. A router with up to three links goes on asking about once a slot. A first version let every router go on. That adds to a slow line's load when a pass has no findings, and only those behind a hub need it.

**Test.** `TestEveryRouterBehindAHubGetsLongFindingsInEveryPass` in `agenda`, on lines without loss or queues. Before, 199 of 240 routers lacked 24 kB, and 1,939 of 2,000 lacked 16 kB; now none does.

**Cost.** The hub sends the findings to each link in each pass: 2.4 MB for those 240.
