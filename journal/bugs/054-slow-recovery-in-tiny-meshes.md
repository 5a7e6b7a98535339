# 054: a tiny mesh can take over two epochs to answer again

Status: open, tried.

**Found by** a model tracing the swarm ([slow-recoveries](../slow-recoveries.md)).

**Rate.** 21 of 2,000 seeds with paused go-betweens, and 3 of 500 of `stale-contacts-on-disk`, at `bad458c`.

**Causes.** I read 13 of those. The pauses and the stale contacts hardly matter: twelve have a queue or a blackout on one of three to five lines.

| Runs | What refused the id |
| --- | --- |
| 4 | One of two or three mixers was strained, which is over the share that stops a pass |
| 3 | There was no mixer. [701](701-resigned-mixers-keep-silent.md) ends one way to that. In the other, both of a pair take one line's queue for their own, and neither volunteers |
| 3 | One of three or four mixers could not keep up with the roll call |
| 2 | A router's history was in doubt, and one doubt is over the bound |
| 1 | A last survivor would not count itself alone for three epochs after a pause. I take that for a probe that had waited in its socket and passed for a sign of loss |

**Tried.** The measure is the answered share of 2, 3 and 4 routers, with queues on 28% of the lines, over 50 seeds. It was 71%, 76% and 66%.

| Change | By itself |
| --- | --- |
| Among up to four, a queue keeps nobody from volunteering | 76%, 75%, 65% |
| Under five mixers all slow down after a failed attempt | 70%, 76%, 74% |
| They slow down twice as much | 71%, 75%, 70% |
| They always go by the slowest | 72%, 74%, 72% |
| The lag after a long pause is capped as after a short one | Not measured so. The last survivor was as slow |

The first two are [a patch](../patches/few-routers-with-queues.patch). With it, the cap and 701, the 21 slow seeds became 17, which is too little to drop a guard against overload for.
Strain and doubts keep an unlucky router from being left out, so I left them alone.

**Test.** `TestOpenMissingAnswer/54-` in `internal/lab/sim`, expected to fail.

**A queue among three.** In one seed of `founder-with-a-wrong-clock` a router with a 600 ms queue mixed in two passes running, and both failed. Two links had brought too few beats to show the queue.
Among three or four, a router whose usual reply takes over a hop now takes its line for slow. That mends the seed, but 1,500 others are slow in 4 for 5, so it is a small part.
Not counting late beats as lost was far worse: three routers with one such queue answered 59% for 96%, since that miscount is what usually keeps the slow one from mixing.

**A slow mixer among eight.** `TestCase/sole-mixer-blacked-out` lost three ids running because one of two mixers had a long queue, which its beats showed only now and then. On a side of up to 16, a router whose usual round trip is over a hop, and whose links are not slow, now skips its turn.
With 15% of that case's lines queueing, slow recoveries went from 6 to 2 of 300 runs, measured before the limit of 16 was added. The rule probably needs no limit, but was not measured in large or overloaded meshes.

**Under five mixers go by the slowest.** A redrawn seed of `founder-with-a-wrong-clock` lost two ids again: its mixer with a 600 ms queue dropped out of all three attempts, since the other two set the pace.
Setbacks show that such a mixer is out in about half of all ids that three to six routers refuse. So few cannot spare one, so a mixer with a short will now takes the slowest pace that it has heard.
Each row is that case with queues on 28% of the lines of 2, 3, 4 and 6 routers, 300 seeds each from 24000.

| Change, by itself | Slow recoveries of 1,200 | Answered, % | Mends the seed |
| --- | --- | --- | --- |
| None | 59 | 82, 82, 73, 78 | |
| A mixer forgets the hint of one that has turned it away | 57 | 82, 82, 73, 78 | No |
| A queue keeps nobody from volunteering | 56 | 83, 82, 73, 78 | No |
| All slow down by half after a failed attempt | 58 | 82, 82, 72, 78 | Yes, by luck |
| They slow down as far as the time left allows | 48 | 82, 82, 73, 78 | Yes |
| They go by the slowest from the second attempt | 57 | 82, 82, 73, 79 | Yes, by luck |
| **They always go by the slowest** | 34 | 84, 83, 78, 81 | Yes |

On 500 new seeds each, from 25000, slow recoveries went from 121 to 79 of 2,000, and the shares from 82, 81, 72 and 77% to 84, 83, 77 and 80%. Pairs got worse, from 14 slow to 19. None was wrong.

**How often `founder-with-a-wrong-clock` fails.** 3 of 1,000 seeds from 32000 are slow, so its 20 seeds fail after about one redraw in 17. They answer 98.3%, far over the floor. Two were read, and the clock plays no part.
In 32023 one of the three lines keeps blacking out, and its router is in doubt in two ids running. In 32571 one line queues and another blacks out: one pass has no working mixer, and the next is strained. Neither is mended.

**Swarm seed 27410788** has four routers, of which one has a queue of 600 ms and another a lossy line. The only one that was to mix blacked out as the mixers met, and that pass had none. In the next the router with the queue mixed, and blacked out as the records were handed in.

[362](362-very-poor-lines-stop-a-small-mesh.md) has a lead on uplinks with epochs of jitter.
