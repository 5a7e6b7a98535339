# 055: some random scenarios are slow or refused

Status: open, tried.

**Found by** a model running the swarm ([last-causes](../last-causes.md)).

**Rate.** 66 of 24,025 at `eac7830`.

**Causes.** Eleven seeds that were slow or refused at `d0d032c` were played again after `bad458c`.

| Seeds | Cause |
| --- | --- |
| 7272400179 | [701](701-resigned-mixers-keep-silent.md), which is fixed. That also ended two of the three slow runs among 1,566 new scenarios of up to 14 routers |
| 7272700353, 8383000315 | The winner of three routers blacks out. Its judge loses its winner and half of its links at that moment, so the silence is no proof, and it is doubted |
| 7272500019 | One router of 36 was alone for four slots without asking in vain, and is doubted |
| 7272900216 | A stray's doubt |
| 7272800013 | Two of six come back to four, and one of the two is elected. The four are then out by its history, and doubted |
| 8383001606 | Every mixer leaves, and no pass is held later. It seems that no router is left to join |
| 7272200297, 7272500008, 8383000115, 8383003812 | No longer slow |

**Tried.** [54](054-slow-recovery-in-tiny-meshes.md) lists the changes. None touched the doubts, since each would trade a refusal for the risk of leaving a router out.

**Test.** `TestOpenCalmIDsAreAnswered/55-` in `internal/lab/sim`, expected to fail. It searches the shrunk scenario of 7272500019, which is slow in 5 of 120 seeds. Those of [43](043-minority-misses-its-fourth-id.md), [45](045-ten-bad-routers.md), [53](053-few-open-routers-left.md) and [54](054-slow-recovery-in-tiny-meshes.md) show a slow minority, a withheld answer, refusals and a slow recovery.
