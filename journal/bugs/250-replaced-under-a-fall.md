# 250: routers replaced under a standing fall stayed new

Status: fixed.

**Found by** a model testing the fixes of the label. Six of 7 of 10 were replaced. The seven were briefly under half, all healed, and ten said `partition`.

**Cause.** The first fix of [131](131-replacements-stay-new.md) made members only of answers without a fall.

**Fix.** Any answer of a side that is no minority does.

**Test.** `TestRoutersReplacedUnderAFallAreNotNewToALaterMinority` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**Cost.** Both judges still date newness by the first fall. They could convict such a side for saying `whole`; no scenario has drawn that.
