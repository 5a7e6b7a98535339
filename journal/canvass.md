# Mixers that have not met

**Problem.** A side is whatever the links connect, but mixers must dial each other. Where they cannot, they converge in circles, and the bound of each is tight and [wrong](bugs/138-one-bridge.md).

**The rule.** If there are two circles, some link has an end in each. So a mixer that has converged names its circle to its routers, they tell their links, and a link in another circle tells its own mixer, which reports an infinite term.

| Option | Verdict |
| --- | --- |
| Refuse when a known mixer never answers | Any crash looks the same |
| Serve only a result that includes the winner | Picks one circle, whose count is still wrong |
| Canvass in every pass | A tenth more packets, for nothing in a calm one |
| Canvass unless the side is whole and the count is that of the last id | Chosen. Two circles cannot both have that count, and a refusal keeps the canvass on |

**What failed.**

- Three rounds over all links are 18 packets a router within a second. `shared-machines` answered 59% for 85%, since each refusal called for the next burst. Among over 128 routers there is now one round, each link is told once, and it answers 83%.
- Letting only a mixer with silent peers begin was as cheap, and wrong in 18 of 18 seeds with one bridge among 701. Such a mixer is seldom next to the bridge.
- A router could relay six canvasses, and a bridge spent them on its own circle before its mixer had named it: 17 of 200 seeds wrong. It now waits for that, and relays each circle once.

**Strays.** A small group may have no mixer at all, or one that nobody watches. They send a canvass that names no circle. It counts only if 2% and at most 300 routers are missing, since among millions some routers fail together in every pass.

## Cost

No mixer reported another circle in 189 ids of the real day at 10,000 routers. [Wary passes](wary-passes.md#cost) has the answered shares.
