# 2815: an exact value was printed with 15 digits

Status: fixed.

**Found by** a model checking its record of clients' requests. Four routers held times in microseconds, and `ask` printed the same exact maximum and list for all, which none had. The page did the same to a fraction.

**Cause.** Values were rounded to 15 digits, to hide what multiplying by 100 leaves, and by the command even where it had not multiplied.

**Fix.** Both move the decimal point instead.

**Test.** `TestAnExactValueIsPrintedWithEveryDigit` in `cli`, and `TestPageShowsEveryDigitOfAnExactValue` in `api`.

**Cost.** Nothing.
