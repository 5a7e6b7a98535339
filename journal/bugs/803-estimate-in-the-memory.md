# 803: two short stalls labeled a complete mesh

Status: fixed.

**Found by** a model testing stalls on real processes. A mesh of 290 served 294, within 287 to 301. The next, exact count was a fall, and the label stayed.
It is also the first fault of [the last check](../last-check.md): a count of 20 to 22 raised the usual count to 21.

**Cause.** The candidate's owner moved the side's memory on by its estimate, before the count had a bound.

**Fix.** The label runs after the seal. A candidate carries the memory that the pass goes on from, and the news; each mixer that seals it moves that on by the count and its bound.
Sizes and the counts that falls are from are lower ends. A fall or a minority ends only when the lower end is back, since an estimate that is too high would also have ended a true label.

| Option | Outcome |
| --- | --- |
| Keep the owner's memory, and let each router note the bound beside it | On paper: the estimate has by then ended a fall, which no later answer brings back |
| Begin a fall only if the upper end proves it | On paper: two wide answers running would hide one of 3%. A fall begins by the estimate, and the next tight count ends it if that was too low |
| Let every router move the memory on | Not built. Each result would carry the news |

**Test.** Five rows of `TestLabels` in `internal/protocol/scope`, from "an estimate too high". On real processes the finder's script reached two estimates of 293, and the 290 stayed `whole`.

**Cost.** One to three bytes in a memory whose count was inexact, and one in a calm candidate. A large mesh's `usual_count` is lower by the width of its bound.
