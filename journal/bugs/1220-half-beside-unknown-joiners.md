# 1220: a router that is back cannot know of joiners behind a cut

Status: fixed, in the checker. Open: meshes of up to 1,600 refuse instead of serving, which no promise forbids.

[An independent reading](../fourth-reading.md#is-no-fix-possible) found the replies right: routers that know no address of each other are separate sides, and the simulator follows addresses only among up to 1,000.
So the checker now takes no router for company behind a cut that started from an empty disk, and that no reply had reached by the epoch's end. A joiner in reach is still convicted, in `TestWhoWasCutOffWithARouterThatIsBack`.

**Found by** a model mending [1020](1020-half-taken-for-the-mesh.md).

## What a router must know

The promise lets it serve "the mesh's answer" if it "was cut off alone or with under 1% of the mesh". The project also requires that it does serve, since [that sets the p99 age](../back-from-a-blackout.md).
The checker takes the mesh for all running processes, and its answer for that of over half of them. So router R must know that **(A)** few were behind its cut, and **(B)** the answer's side was over half.

## Why it cannot

In each pair, R of 1,800 is cut off for a while and comes back. It must serve in the first history, and must not in the second.

| It lacks | First history | Second history |
| --- | --- | --- |
| A | Nothing else happens | 20 processes start behind R's cut. Their contacts are beyond it, and another cut keeps them away after R is back |
| B | Nothing else happens | 1,800 start behind another cut, which does not heal |
| B, even if only members count | Member X has crashed | X was cut off at that moment, and 1,800 have joined through it |

In each second history, no packet of the added processes, or of X after its fault, reaches R or its side. So every router there has the same packets, clock and disk in both, whatever the protocol, and gives the same reply.
No message can bring the knowledge, since nobody who has it can be reached. Waiting cannot, since the cut may outlast the answer. An operator's list of routers would be the same in both, as joining takes only the key and a contact.
The argument holds at every size: A takes 1% of the mesh, or one process in a mesh of up to 200.

The first two pairs were played under seed 40100, and R's trace is the same within each. The checker passes both first histories, and convicts A's second. It passes B's, since it holds each cut to over half singly.

## What is left to choose

| Choice | Outcome |
| --- | --- |
| Never serve | Ends the bug, since the promise says "may". It gives up the requirement, and about 8 s of p99 age among 10,000 |
| Serve only if the count misses well under 1% | **As built.** It never holds among 1,600 or fewer. Above that, over 15 processes that no count has shown must be behind R's own cut |
| Also serve if the count misses just one | [A patch](../patches/1220-small-meshes-serve.patch). It meets the requirement at every size, but one unknown joiner then misleads it, and the swarm finds that (1020, [1260](1260-half-passes-for-the-mesh-behind-nat.md)) |
| Read "the mesh" as the routers that the side's counts have shown | Then all six histories are right. The promises point that way: R serves "as a joiner does", "a side need know only what its own answers showed", and routers that cannot reach each other are separate sides. It would loosen the checker, so it was not taken without an independent reading |

If the 20 come back together with R, the checker convicts too, and then the side has heard of them before its pass. A rule for that was not built: it would narrow the bug and not end it.

## What refusing costs small meshes

By itself, on the real day at 40 s, with 40 epochs under each seed from 32000. None was wrong. "The rule" is that of the patch.

| Routers | Seeds | Answered with the rule | Without | p99 age with it | Without |
| --- | --- | --- | --- | --- | --- |
| 10 | 60 | 93.3% | 93.0% | 68.4 s | 70.5 s |
| 25 | 24 | 99.7% | 99.5% | 37.6 s | 42.2 s |
| 60 | 10 | 99.6% | 99.5% | 37.0 s | 41.4 s |
| 200 | 4 | 99.4% | 100.0% | 40.1 s | 35.6 s |

The last row is luck, since the change can only refuse. The median age moves by 0.1 s at most.

**Tests,** in `sim`. `TestJoinersThatReachNobodyAreNoCompanyBehindACut` plays the first pair, and requires the same trace. The checker convicted it before. `TestARouterThatIsBackTakesNoHalfForTheMesh` has a small mesh refuse.

`TestOpenARouterThatIsBackInASmallMeshServesTheIDsThatItMissed` is the expected failure for the refusal.
