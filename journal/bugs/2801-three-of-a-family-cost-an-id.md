# 2801: a mixer that crashes with two of its executors costs the id

Status: open, tried. It is as old as heirs are, and no answer is wrong.

**Found by** `TestCase/mixer-then-its-executors`, after a redraw. It had failed so [once before](../choosing-among-mends.md), and was not traced then.

**Cause.** The case kills five mixers by number. They were one family when it was written, and are five of about 55 by chance since. In seed 1 mixer 561 dies with its executors 303 and 866. The two that are left ask for a third vote 21 times in vain, so 561 gets no heir, and its partners report their open lines. Those are too large for 1,000 routers.
Five such crashes take three of some family about one time in eight, by arithmetic. None of 23 new seeds did, before or after the changes that redrew it.

**Tried.** [Half of the executors inherit](../patches/half-of-the-executors-inherit.patch), if the first is among them, so that there is still only one heir. The pass then answers.
But those two cannot tell the crash from losing their paths to the other three, who are a majority and enter the seal. In 6 of 6 such runs the mixer and its heir stood in one seal, and over 180 findings followed. The three also suffice for a receipt, so the two may lack a record.

**Not tried.** Six executors would need four crashes, and send half as many copies again.

**Tests.** `TestOpenAMixerFailsWithTwoExecutorsAndThePassAnswers` in `internal/protocol/mixing` shows it by construction, and is expected to fail. `TestTwoExecutorsThatLoseTheRestOfTheirFamilyInheritNothing` fails with the patch.
In the case that found it, one seed of four is expected to lose its id, and a second fails the test. A redraw will move that.
