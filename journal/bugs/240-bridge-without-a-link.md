# 240: groups whose one bridge has no link into one of them answer apart

Status: open, tried.

**Found by** the model that mended [bug 138](138-one-bridge.md), in the simulator.

**How it shows.** All paths between two groups fail, and one router still reaches both. One group's exact count is served, labeled `partition`, where the promises make them one side. That happened in 9 of 90 seeds with 201 routers, 4 of 18 with 701, 1 of 150 with 41, and none of 200 with 17.

**Cause.** The bridge has four to eight links, and all may lead into one group. Nothing then tells it from a real cut, until a router of the other group happens to probe it.

Of 926 scenarios of operators' work, which also draw bridged groups, one was still wrong. There the paths failed just before a pass began. It was not traced further, and may have another cause.

**Tried.** Routers ask their links for theirs, and keep one that reaches routers which they cannot. That keeps a link that exists, and took 41 routers from 7% to 1%.

**Not tried.** Each router could sweep all of its contacts before its side answers after a fall. That is the burst which overloads shared machines, and it fails once the tables are only samples.

**Test.** `TestOpenWrongAnswer/240-bridge-without-a-link` is expected to fail.
