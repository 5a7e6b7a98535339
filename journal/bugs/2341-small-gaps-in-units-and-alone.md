# 2341: a page's own value in a newer unit, and a forgotten `scope.alone`

Status: fixed.

**Found by** the model that mended [2031](2031-figures-in-another-revisions-unit.md) and 2116, by reading. Both showed once they were built as tests.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A page that was first opened during a refusal showed its router's 18.5 Mbit/s in kbit/s | Only `/v1/ranks` told a value's own unit, and that needs an answer | `/v1/status` has `lapses` too, and the page keeps no earlier ones |
| At epochs under 30 s, an old answer to a question lost `scope.alone` | A router remembered for 64 ids whether it had been alone | It also remembers that for the answers that it keeps |

**Tests.** `TestPageThatIsFirstOpenedDuringARefusalShowsEachValueInItsOwnUnit`, in a browser, and `TestAOneOffAnswerStaysAloneForAsLongAsItIsKept`, both in `api`.

**Cost.** None.
