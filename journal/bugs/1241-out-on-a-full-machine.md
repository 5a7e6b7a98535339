# 1241: a router on a full machine is taken to be out

Status: fixed. It gave a wrong count, or a wrong `covers_this_router`.

**Found by** a model trying mends of [1240](1240-doubts-outlast-the-attempts.md) on `open/one-machine-too-slow.json`, whose last machine drops packets once it is 600 ms behind.

| Build | Seeds | Wrong runs |
| --- | --- | --- |
| `e7a893e`, and that with the mend that was chosen | 60 from 26300, each | 0 |
| With the mend that was rejected too | The same | 3: 26325 lacks five routers, and in 26328 and 26348 one says that it is not covered |
| With the firm proof of a silence, and no mend | 100 from 26400 | 1: in 26482 three replies are wrong in their scope |
| With that and the chosen mend | The same | 0 |

**Causes.** Both are the protocol's, and the checker is unchanged.

- In 26328 the queue dropped most of a router's packets for two slots, in bursts. About 16 asks in vain passed for proof of a dead line, and it was out of two epochs.
- In 26325 one router was overlooked; the other four were doubted. It sent no request for 0.12 E of the pass, which we put down to the debt from ten withdrawals. It also got no packet for E/30, as is usual between beats. That alone made its doubt a silent one, without a single ask in vain.

Seeds 26348 and 26482 were not traced. The last had the first form of the firm proof, which asked in bursts, and still let 12 asks in the slots around the end justify `covers_this_router: false`.

**Fix.** [The firm proof](../firm-silence.md), in all three places. A full queue does not lose packets independently, so its odds are not those of the proof; what is left of that belongs to [bug 1](001-wrong-swarm-scenarios.md).

**Tests.** `TestASilenceIsProofOnlyIfNoLineOutsideABlurWouldShowIt` and `TestARouterAloneMakesUpTheProofWithinTheSlotAndWithoutABurst` in `presence`, and `TestADoubtIsSilentOnlyWithProof` in `submit`. At one run in 100, our runs are too few to show the gain.
