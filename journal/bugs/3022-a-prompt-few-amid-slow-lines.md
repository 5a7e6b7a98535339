# 3022: where most lines are slow, the prompt few answer for themselves

Status: fixed where the slow routers clearly outnumber the rest, in a small mesh. Open otherwise.

**Found by** a model that tried to repeat [2302](2302-counts-of-one-behind-a-late-network.md), in the simulator: about one in nine of 200 random scenarios with long delays was wrong. Not run on real processes.

**How it shows.** Twenty of 30 lines hold packets for up to 0.6 E. The other ten serve an exact count of ten. A poor line is a blur only if it is unlike the mesh at large, so the twenty must be counted, or the id refused.

**Cause.** The rule of [2342](2342-two-wrong-answers-under-pauses-and-delay.md) stops a side only if a late reply brings a larger count from an able router. Routers on slow lines are not able, and have no recent count.

**Fix** (`late_replies.go`). A side of at most half refuses if more routers than it counts have kept replying late. One slow router cannot silence a true minority so, nor can the burst of replies after a pause. It sends nothing more.

| Wrong runs of 12 | Without it | With it |
| --- | --- | --- |
| 20 of 30, up to 0.6 E | 12 | 0 |
| 8 of 12, up to E | 12 | 0 |
| 7 of 12, up to 0.3 E | 8 | 3 |

**What it leaves.** Some slow routers can pass for a side with the prompt ones, which is then over half. A router knows only 256 others, so a larger side is never outnumbered. And until late replies have come, the delay looks like a cut.

**Tests.** `TestNoPromptFewAnswerForThemselvesAmidSlowLines` in `sim`. `TestOpenNobodyIsLeftOutWhereJustOverHalfAreSlow` is expected to fail.
