# 250: routers replaced under a standing fall stayed new

Status: fixed.

**Found by** a model testing the fixes of the label. Six of 7 of 10 were replaced. The seven were briefly under half, all healed, and ten said `partition`.

**Cause.** The first fix of [131](131-replacements-stay-new.md) made members only of answers without a fall.

**Fix.** Any answer of a side that is no minority did. That was [1080](1080-judges-keep-a-member-new.md), whose fix has replaced it: a minority ends once all whom it fell from are counted or have left politely.

**Test.** `TestRoutersReplacedUnderAFallAreNotNewToALaterMinority` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**Left.** If they crashed, it is [2741](2741-replaced-by-crashes-under-a-fall.md).
