# 2335: an upgrade ended in `partition`

Status: not traced, and not seen again.

**Found by** a model testing real processes at `b1624841`.

One of 20 upgrades from `612102d` ended in `partition`. It had no control.

**Looked for.** Meshes of six were upgraded to this program by polite stops in random order, 0 to 1.25 epochs apart, on real processes: 40 from `612102d` and 40 from `b1624841`. All ended `whole`.
That does not show it gone, and nothing shows that it was [2283](2283-second-polite-stop-after-a-late-line.md).

Then 60 more were played on the very pair of releases, `612102d` to `b1624841`, with a third of the stops at no distance. All ended `whole` too.
A polite stop after all had restarted together did give `partition`, which is [2743](2743-polite-stop-after-all-booted-together.md). Nothing shows that it was that.

**Test.** None. No history is known that shows it.
