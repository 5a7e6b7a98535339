# What still misled an operator on running processes

**The problem.** The page, the commands and the alerts had been mended against tests that their author wrote. A second model then used them as an operator would:
40 processes in four regions with a 10 s epoch, cuts made by a firewall, and Prometheus scraping three routers and one wrong address. Two things misled.

## The region alert mixed the sides of a cut

`TidepoolRegionDrop` took each region's largest count over all scraped nodes. The guide says to scrape nodes in different regions, so when the west was cut off, its own node
still counted 10 there, and no alert named it. The dashboard showed 0 routers in the west beside 0 missing. The same rule had a second fault, which `promtool` then showed:
while the larger side refuses, the smaller one speaks alone, and every *other* region drops.

| Option | The west is named | False drops during a refusal |
| --- | --- | --- |
| Largest count of each region (before) | No | Yes |
| The node with the largest total; not tried | Yes | Yes |
| The same, with each total held for hours; not tried | Not while a cut-off node refuses and keeps the old total | No |
| **Leave out nodes whose total is below another's, held for two minutes** | Yes | Only if the refusal lasts over two minutes |

Two minutes cover a few lost ids at the default epoch. With an epoch of many minutes, one lost id is longer, and the false drop remains.

## A latecomer named no region

A router that joined in mid-outage said only that it did not know the region of 9. It cannot know the regions' usual sizes, since a side remembers only its total,
and adding them to every result would cost all routers traffic. But its own answer shows which regions have nobody, so it now lists those.
It does not call them lost: a listed region may never have had a router. A region that lost only some of its routers is still not named.

## What held

- `revision preview`, watching four routers for 5 s each, predicted 22.7 to 27.9 GB a month. With the new fields filled they sent 23.4 to 25.0 GB over 40 s.
  Asked seconds after a heal it gave 24.2 and 26.6 GB, where two routers then sent about 18 with the fields still empty.
- With all clocks stepped through 35 hours, a router that restarted in an outage named the region and its size from its saved month.
- The dashboard's queries ran on Prometheus. Grafana was not available, so nobody has seen the layout.
