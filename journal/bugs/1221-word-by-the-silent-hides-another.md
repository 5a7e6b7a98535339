# 1221: a word that covered nobody kept a second from acting

Status: fixed, as is [1222](1222-later-word-hides-one-amid-refusals.md).

**Found by** a model running the label's swarm, in `swarm:9000000023700`: 1 of 565 scenarios.

**What happened.** Nine booted one by one, and two were cut off. The word was given at a router that had no answer and missed nobody yet, and then at one with an answer. The seven said `partition` until the heal.

**Cause.** Both words had one date, and a pass takes that of more routers. The first had also raised the side's count of that date, as in [1085](1085-second-word-labels-a-whole-side.md), and a word leaves the size of its own date alone.

**Fix.** That of 1085, which has the rates. And among words of one date, one about an answer goes first.

**Tests.** `TestAWordByTheSilentHidesNoWordAboutAnAnswerOfItsDate` and `TestAWordAboutAnAnswerActsAfterOneByTheSilentOfItsDate` in `scope`.
