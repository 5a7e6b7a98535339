# 2261: CSV rows were taken for routers by guessing, or refused with no way out

Status: fixed, but for [2262](2262-subtotal-in-another-language.md). It is what bugs 148, 283, 350 and 770 had left.

**Found by** a model reading the project's own records. A `Total` with stale numbers became a router, and in a table of text a record could become the header. A router that was refused as a summary could not be kept.
A model testing the commands had the exports of pandas and R refused, with advice about quotes. Rewriting a sample in 63 ways then showed that a row of dashes under the header became a router.

**Cause.** Five rounds of arithmetic had each traded one error for the other. A row's numbers cannot tell a stale subtotal from a router on the plan `Fiber Max`.

**Fix.** That arithmetic is deleted. Any row with a summary's word is refused with its line, as is that row of dashes, and `--every-row` says that all rows are routers. A title of several cells is refused if no column has numbers to show which row is the header.
An unnamed first column of distinct whole numbers is skipped. Any other unnamed column gets the advice to name or remove it.

**Tests.** `TestARouterThatMayBeASummaryIsRefusedWithAWayOut`, and new cases in three older tests of `demo/recordcsv`. Eight files that had to be read as they were have moved to that test, which reads them with the option.

**Cost.** A file with `All Saints` or `Total Play` now needs the option.
