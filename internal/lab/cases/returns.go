package cases

import "slices"

// returnCases are about routers that leave politely, are replaced, or come back.
func returnCases() []Case {
	short := func(end float64, covers []int) Reply { return partition(0, end, covers, 10, 1.5) }
	eight, nine := nodes(0, 8), nodes(0, 9)
	restarts := counted("one of 8 of 10 restarts politely, twice", 10,
		fault(Cut, nodes(8, 10), 1.2, 0), fault(Leave, nodes(1, 2), 3.2, 3.21), fault(Leave, nodes(1, 2), 5.2, 5.21)).seen(short(2, eight), short(3, eight))
	gone := counted("one of 8 of 10 restarts politely, then leaves", 10,
		fault(Cut, nodes(8, 10), 1.2, 0), fault(Leave, nodes(7, 8), 3.2, 3.21), fault(Leave, nodes(7, 8), 5.2, 0)).seen(short(2, eight), short(3, eight))
	visit := func(name string, until float64) story {
		return counted(name, 10, fault(Cut, nodes(9, 10), 1.2, 0), fault(Join, nodes(10, 11), 3.1, 0), fault(Leave, nodes(10, 11), until, 0)).seen(short(2, nine))
	}
	brief := visit("9 of 10 have a visitor that is never counted", 3.3)
	long := visit("9 of 10 have a visitor that is counted", 6.2).seen(whole(0, 5, append(nodes(0, 9), 10)))
	const later = 10 * hour // the size with both old and new routers has faded
	now := slices.Concat(nodes(0, 2), nodes(5, 8))
	replaced := func(name string, hubUp float64) story {
		return counted(name, 5, fault(Join, nodes(5, 8), 1.1, 0), fault(Leave, nodes(2, 5), 2.3, 0), fault(Crash, now[:1], later+7.2, later+hubUp), fault(Crash, now[1:], later+7.2, later+11.2)).
			seen(whole(0, 2, nodes(0, 5)).joining(3), whole(0, 2.5, now), whole(0, 4, now), whole(0, later+4, now), whole(0, later+5, now))
	}
	stuck := func(end float64) Reply { return partition(0, later+end, now, 5, later+9) }
	together := replaced("3 of 5 are replaced, and all restart", 11.2)
	staggered := replaced("3 of 5 are replaced, and the hub restarts first", 7.3).seen(partition(0, later+10, now[:1], 5, later+9), stuck(13))
	return []Case{
		restarts.right("partition", short(8, eight)),
		restarts.wrong("whole", Label, whole(0, 8, eight)),
		gone.right("taken off once", partition(0, 8, nodes(0, 7), 9, 1.5)),
		gone.wrong("taken off twice", Label, partition(0, 8, nodes(0, 7), 8, 1.5)),
		brief.right("partition", short(5, nine)),
		brief.wrong("whole", Label, whole(0, 5, nine)),
		long.right("partition", partition(0, 7, nine, 10, 6.5)),
		long.wrong("whole", Label, whole(0, 7, nine)),
		together.right("whole", whole(0, later+13, now)),
		together.seen(stuck(13)).wrong("partition", Label, stuck(16)),
		staggered.right("whole", whole(0, later+16, now)),
		staggered.wrong("partition", Label, stuck(16)),
	}
}
