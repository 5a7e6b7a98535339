# 1724: a rolling restart passes for a late fall

Status: fixed, before any release had it.

**Found by** `TestARollingRestartHidesNoCrash`. A model played its history on each branch, and only that with the rule for [732's](732-one-way-site-amid-loss.md) first pass failed.

**What happened.** Six of 14 had left politely, and that rule refused the only id that would have shown their new processes. One of them then crashed. No answer had shown its return, so its goodbye still stood, and the 13 said `whole`.

**Fix.** Routers that have said goodbye are not among the missing. That history failed in 9 of 48 seeds before, and in none of 144 now, as at `7dd1ba56`.

**Left.** Any other refusal of that id would hide the return too. The promises let a side go by its own answers, but this is now fixed as [2281](2281-crash-after-a-polite-restart.md).
