# The page and the metrics

**Constraint.** The router's program has a size limit, and a refused number must vanish rather than linger.

**The page is static files that draw from the JSON API.** Rendering on the router would have needed `html/template`;
that was ruled out for size without being measured. The script builds elements from text nodes only, so a region named
like an HTML tag stays text, which a test checks in Chromium.

The first version passed its browser tests, and the screenshots still showed faults:

- With four regions, two thirds of the region card was empty. The last hour now moves into that space.
- At 320 px the edges 0.0001 and 0.0003 ran together. Long labels now alternate between two rows.
- A history of one point was all but invisible. The newest point now has a dot.
- On real nodes with equal records, a rank read "lower than 0–100% of routers in north": true, and useless.

The reference mesh declares no histogram, so the page falls back on the model's counts for each region.

**Metrics are written out on each scrape**, by some 50 lines in `exposition.go`, and no registry library was tried. A
registry keeps a series until it is removed, so each refusal would have needed a removal that could be forgotten.
Writing from the current answer makes absence the default. `promtool` and a real Prometheus check the format.

The age is the exception: it is always present and grows through a refusal, since a staleness alert cannot compare a
series that has gone.

**The region alert compares bounds, not values:** the current `high` against the recent best `low`. Doubt alone then
cannot raise it, and it needs no `for` clause, so the test on real processes runs the shipped rules unchanged.

## A page that holds still

Replacing the page at each answer lost clicks in progress and selections, and a refusal made it collapse under the reader's thumb.
It is now patched in place, by some 40 lines; a library would have been the page's only dependency.

- Anchoring the scroll position to the nearest card was not enough: the row under the finger moved 56 px when rows above it gained a
  "missing" mark. The anchor is now the focused element, or else the first card or row in view.
- Greyed figures were rejected for a refusal, since a grey number is still read. Cards keep their size and go blank.
- With a mesh of millions, ranges such as 3,589,200–3,610,800 overran a 320 px screen. Lists now say ≈3.6M, and the table has the range.
  Every browser test now fails on a number that takes two lines or leaves its card.
- "Slower than 0–50%" for the fastest line was true and useless. A rank now speaks from its nearer end, under a verdict that claims
  "most" only if the whole range is over half.
- A new router's time to its first figures is an upper bound, and the page says "within". At an epoch of 48 s, routers that were told
  52 to 74 s had figures after 4 to 59 s, since a joiner is given the others' answer before it is counted. Putting that time into
  `Retry-After` was tried, and would have kept a client waiting 50 s too long.

## Alerts with a long epoch

A range in PromQL cannot depend on the epoch. At an epoch of an hour two refusals outlasted both windows, so the drop was never seen and the
partition resolved. The rules now hold the last served figures. They hold the maximum over nodes, and not each node's own, since a node that
refuses in the lost region would otherwise hide the loss.

## Alone, and better or worse

- "Alone" is a count of one with the label, or with no link. Links, not contacts, so that the survivor of a mesh of two is alone too.
  It is worked out in the API, from the answer and the status, and the protocol knows nothing of it.
- `accept-losses` also refuses with no peer or no answer: for two epochs after a cut, the answer in hand is still the whole mesh's.
- "Loss 0.0002. In the bottom half" was the best line of its region. Verdicts now always use the field's word, and fractions are shown in percent.
  A new key in the mesh file would have left existing meshes as they were, so the range decides, and the name `loss` gives "better".

## The page's size

The new wording took the MIPS binary over its limit, which it crosses in steps of 64 KiB. Packaged binaries now embed the scripts and styles
gzipped, through a build overlay, and serve them as they are. Unpacking on the router would have linked a decompressor, and committed
archives could go stale. `index.html` and `openapi.yaml` stay plain, since `curl` reads those.
