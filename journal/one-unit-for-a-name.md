# One unit for a name

## The problem

`c128aa3c` let a revision change a unit, and [worked out](units-of-numbers.md) which one each stored number was in: from dates, a word in each lineage, the router's own witness, two vouches of the signer, and a span of uptime that peers passed on. Two forms still gave a wrong figure ([2780](bugs/2780-late-revision-looks-older.md), [3173](bugs/3173-dates-of-an-earlier-release-under-stale-clocks.md)), and one lost a number ([3068](bugs/3068-first-record-without-a-reign.md)). A new engine would have had to carry that span.

## The design

1. **A name keeps its unit, and having none is a unit.** `sign` refuses a change. A draft's lineage lists all units, so that needs no node. A signed revision lists those of removed names, so a name cannot come back with another. `submit` checks again, for an outdated draft.
2. **A number is stored with its unit, and counts only in that.** This covers what no signer can see: rivals that add one name, a withdrawn signer, an edited mesh file, a revision of an earlier release.
3. **A `--record` is in the units of its mesh file.** A number whose field that lacks waits for a revision that has it.
4. **A number of an earlier release gets its unit once, at the start,** if the disk holds every revision so far and all agree, losers and withdrawn ones included. Otherwise it is in doubt until it is set again. No date is read.

The engine knows nothing of units now. Without tests the code is 560 lines shorter, and the tests are 1,300 shorter. A signed revision has 7 bytes about units, and the names that were removed, where it had about 30 for each field with a unit.

The reign was an added field of `wire.Revision`. The codec skips those, so the packets of `c128aa3c` are still read.

## Options

All but the chosen are on paper.

| Option | Why not |
| --- | --- |
| Allow a first unit for a field that has none | It is 2780 itself: two sides can name different ones, and the number cannot tell. It also needs the field's past, and so nearly all of the old code |
| Allow a change while the revision that named the unit still waits | A revision can come late, so nobody knows that it still waits ([2892](bugs/2892-an-overtaken-first-unit.md)). A mistyped unit therefore costs its name |
| Forget a name once it is removed | Stored numbers would be safe by rule 2, but not a `--record` that waits, nor a script that goes on writing the name |
| Refuse a change in `Verify` | It needs the revision before, which routers forget, and those of earlier releases must stay valid |
| A `--record` takes the unit in force when its router joins | Right unless an earlier release has signed a change in between, which is what the reign was for. The mesh file is at least what the installer has in hand |
| A `--record` number whose field the file lacks has no unit | It would end 2780 wholly, but every field that is added with a unit would be missing on every new router. That is the very path that the refusal recommends |
| Keep `--same-units`, or read the word of `c128aa3c`, for numbers of `b1624841` | A vouch can be untrue (3173). An upgrade by way of `c128aa3c` does the same with no code here |

## What it costs

- In a mesh whose unit an earlier release has changed or first named, new routers need a mesh file with the present unit. Otherwise that number of their `--record` is missing, and the status says so.
- While an earlier release's change of unit waits, a write that only that revision allows is in doubt for the changed fields. `c128aa3c` took it to be in the coming units.
- [2781](bugs/2781-upgrade-withholds-older-numbers.md) has lost its way out, but for the detour.
- A number that `c128aa3c` has already settled in a wrong unit stays so. Its disk is like that of a right one.
- What is left of 2780: the installer goes by a revision that the router never hears of, for a field that the mesh file lacks.

## Checked

On real processes at an epoch of 4 s, beside builds of the releases:

| Run | Outcome |
| --- | --- |
| Four routers of `c128aa3c`, one upgraded and one new. Each release signs, and each fetches from the other | All five serve the true means. The new router's `--record` counts in a field that a revision added |
| This release signs another unit, beside a router of `c128aa3c` | Refused |
| `c128aa3c` signs another unit. One router is set again, all are upgraded, and four go back | Only that router's number counts, throughout |
| Four of `b1624841` under revision 2, upgraded at once | Three are in doubt, shown, and one counts when it is set again. The fourth still had revision 1 on disk, and counts |
| The same by way of `c128aa3c` and `--same-units` | All four count |

`TestTheNumbersOfEachReleaseCountInTheirUnits` opens a folder of each of the seven releases. `TestAnUpgradeGivesANumberItsOwnUnitOrNone` plays 300 random pasts.

**A wrong guess.** I took the word `units?` anywhere in a lineage for the mark of this release. The mixed run showed that `c128aa3c` copies it into its own revisions, which `submit` would then have held to the new rule. It counts only as the first word.

## Tests that changed

The tests of the inference went with it, among them the random histories and the expected failures of 3068 and 3173. They signed changes of unit, or wanted a number to take a first unit. Their cases of doubt (a loser, a withdrawn signer, a forgotten revision, a spare) are in `daemon/units_test.go`.
Two tests wanted a filter without a unit to hold under a first one, and now want it refused. The expected failure of 2780 has the form that is left, and one of 2781 stands for three.
