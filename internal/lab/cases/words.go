package cases

// wordCases are about the operator's word.
func wordCases() []Case {
	five, nine := nodes(0, 5), nodes(0, 9)
	lost, word := fault(Crash, nodes(5, 8), 1.2, 0), fault(AcceptLosses, nodes(0, 1), 4.2, 0)
	short := func(end float64) Reply { return partition(0, end, five, 8, 1.5) }
	given := counted("3 of 8 are written off", 8, lost, word).seen(short(4))
	across := counted("a word is given across a cut", 8, fault(Cut, nodes(5, 8), 1.2, 0), fault(AcceptLosses, nodes(7, 8), 4.2, 0)).seen(short(4))
	cut := counted("3 of 12 are written off, and 2 then cut off", 12, fault(Crash, nodes(9, 12), 1.2, 0), word, fault(Cut, nodes(0, 2), 4.25, 0)).
		seen(partition(0, 4, nine, 12, 1.5))
	early := counted("3 of 8 are written off before an answer shows it", 8, fault(Crash, nodes(5, 8), 4.15, 0), word).seen(whole(0, 4, nodes(0, 8)))
	rebooted := counted("3 of 12 are written off at a router that has just restarted, and 3 then cut off", 12,
		fault(Crash, nodes(9, 12), 1.2, 0), fault(Crash, nodes(0, 1), 4.15, 4.16), word, fault(Cut, nodes(0, 3), 4.3, 0)).
		seen(partition(1, 4, nine, 12, 1.5))
	return []Case{
		given.right("whole", whole(0, 9, five)),
		given.right("partition for a while", short(5.5)),
		given.wrong("partition two epochs later", Label, short(6.5)),
		across.right("partition", short(9)),
		across.wrong("whole", Label, whole(0, 9, five)),
		cut.right("partition", partition(0, 9, nodes(0, 2), 9, 4.5)),
		cut.wrong("whole", Label, whole(0, 9, nodes(0, 2))),
		cut.wrong("short of too few", Label, partition(0, 9, nodes(0, 2), 8, 4.5)),
		rebooted.right("partition", partition(1, 9, nodes(0, 3), 9, 4.5)),
		rebooted.wrong("whole", Label, whole(1, 9, nodes(0, 3))),
		early.right("whole", whole(0, 5, five)),
	}
}
