# 2781: after two revisions of an earlier release, the upgrade withholds older numbers

Status: a limit. Since [one unit for a name](../one-unit-for-a-name.md) the way out is to set the number again, or to upgrade by way of `c128aa3c`, which the rest describes. `TestOpenANumberFromBeforeTwoRevisionsOfAnEarlierReleaseCounts` in `daemon` is the expected failure.

**Found by** the model that made that fix, and in a narrower form by a model testing the operator's tools, on real processes.

**How it shows.** The mesh's revision is the second or later, and `b1624841` or an earlier release signed it. Its numbers count as missing after the upgrade, though no unit ever changed. So does the `--record` of a router that reboots before it joins. A first unit that is named later finds its field's numbers in doubt too, as it does after a skipped number. They stay on disk, and the status says why.

Under revision 1 the same goes for a field whose unit that changed ([3172](3172-upgrade-after-a-stale-boot.md)). There the way out is `--on-time`. A number that is dated before that revision has to be set again, even if a later one goes back to its unit ([3173](3173-dates-of-an-earlier-release-under-stale-clocks.md)).

**Why no router can do better.** Let the mesh file and revision 2 have s. In one history revision 1 has s too, and in the other ms. A number was set under it. Once revision 2 has begun no router holds revision 1, so all disks and packets are alike. One history needs the number served, and the other withheld. A number that is dated after revision 2 was due fares no better, since that [may have come late](2780-late-revision-looks-older.md).

**The way out.** The signer knows. One revision with `--same-units` says so, and all such numbers count again. It may be signed before the routers are upgraded, and then none is ever missing.

The option once hid a change that its own revision made ([2890](2890-a-vouch-hides-its-own-change.md)), and a later draft could undo it ([2891](2891-a-later-draft-undoes-a-vouch.md)).

**Tests.** `TestANumberOfTheLastReleaseTakesNoUnitThatCameAfterItWasSet` in `daemon` shows the two histories. `TestASignerCanVouchForRevisionsThatARouterHasMissed` shows the way out on real processes.

`TestOpenANumberFromBeforeTwoRevisionsOfTheLastReleaseCounts` and `TestOpenANumberFromAfterTheLastReleaseChangedItsUnitCounts` are the expected failures.

A second model has read the argument for numbers from before revision 2, and accepts it.
