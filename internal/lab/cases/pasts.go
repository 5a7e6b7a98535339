package cases

import "slices"

// bootCases are about what disks hold when their routers come up.
func bootCases() []Case {
	seven, hub := nodes(0, 7), nodes(0, 1)
	first := counted("the hub, which knew only 3 of 10, is up before six others", 3,
		fault(Crash, hub, 4.2, 9.2), fault(Join, nodes(3, 11), 4.3, 0), fault(Crash, nodes(1, 7), 9.1, 12.2), fault(Crash, nodes(7, 11), 9.1, 0)).
		seen(whole(1, 6, nodes(1, 11)), partition(0, 11, hub, 3, 9), partition(0, 12, hub, 3, 9))
	for node := 1; node < 7; node++ { // as joiners they serve its answer
		first = first.after(partition(node, 13, hub, 3, 9).joining(6))
	}
	restarted := counted("7 of 10 restart under the label, as for a new key", 10, fault(Cut, nodes(7, 10), 1.2, 0), fault(Leave, seven, 5.2, 5.3)).
		seen(partition(0, 2, seven, 10, 1.5))
	ten := slices.Concat(nodes(0, 3), nodes(10, 17))
	flashed := counted("3 of 10 get seven routers that are flashed from one image", 10, fault(Cut, nodes(3, 10), 1.2, 0), fault(Join, nodes(10, 17), 3.2, 0)).
		seen(partition(0, 2, nodes(0, 3), 10, 1.5))
	return []Case{
		first.right("partition", partition(0, 14, seven, 10, 9)),
		first.wrong("whole", Label, whole(0, 14, seven)),
		restarted.right("partition", partition(0, 8, seven, 10, 1.5)),
		restarted.wrong("whole", Label, whole(0, 8, seven)),
		flashed.right("partition", partition(0, 6, ten, 10, 1.5)),
		flashed.wrong("whole", Label, whole(0, 6, ten)),
	}
}

// pastCases are about labels that go by a past which is over, or is another side's.
func pastCases() []Case {
	five, six := nodes(0, 5), nodes(0, 6)
	back := counted("one of 11 comes to 5 that have written them off", 16,
		fault(Cut, five, 1.2, 7.1), fault(AcceptLosses, nodes(0, 1), 3.2, 0), fault(Cut, six, 7.1, 0)).
		seen(partition(0, 3, five, 16, 1.5), whole(0, 7, five), partition(5, 7, nodes(5, 16), 16, 1.5).onOtherSide())
	left := counted("one of 10 leaves politely as a pass begins", 10, fault(Leave, nodes(9, 10), 2.02, 0))
	const churned = 4
	var churn []Fault
	for i := range churned {
		churn = append(churn, fault(Join, nodes(100+i, 101+i), float64(2+i)+0.1, 0), fault(Crash, nodes(1+i, 2+i), float64(3+i)+0.2, 0))
	}
	stayed, all := slices.Concat(nodes(0, 1), nodes(1+churned, 90), nodes(100, 100+churned)), slices.Concat(nodes(0, 1), nodes(1+churned, 100+churned))
	healed := counted("10 of 100 are back, and 4 others have been replaced meanwhile", 100, append(churn, fault(Crash, nodes(90, 100), 1.2, 9.2))...).
		seen(partition(0, 2, nodes(0, 90), 100, 1.5), partition(0, 9, stayed, 100, 1.5), partition(0, 11, all, 100, 1.5))
	hiccup := counted("one of 7 of 10 has a short cut", 10, fault(Crash, nodes(7, 10), 1.2, 0), fault(Cut, nodes(6, 7), 8.2, 8.3)).
		seen(partition(0, 2, nodes(0, 7), 10, 1.5), partition(0, 8, nodes(0, 7), 10, 1.5))
	clocks := counted("3 of 8 crash where most clocks are wrong", 8, fault(WrongClock, nodes(0, 7), 0, 0), fault(Crash, nodes(5, 8), 1.2, 0))
	calm := counted("nothing befalls 10", 10)
	usual := func(count float64) Reply {
		return whole(0, 3, nodes(0, 10)).with(func(r *Reply) { r.Scope.Usual = count })
	}
	return []Case{
		back.right("whole", whole(0, 9, six)),
		back.wrong("partition", Label, partition(0, 9, six, 16, 1.5)),
		left.right("whole", whole(0, 3, nodes(0, 9))),
		left.right("partition, since a leave need not be taken off", partition(0, 3, nodes(0, 9), 10, 2)),
		healed.right("whole", whole(0, 14, all)),
		healed.wrong("partition", Label, partition(0, 14, all, 100, 1.5)),
		hiccup.right("since stays", partition(0, 9, nodes(0, 7), 10, 1.5)),
		hiccup.wrong("since moves", Label, partition(0, 9, nodes(0, 7), 10, 8.5)),
		clocks.right("partition", partition(0, 2, five, 8, 1.5)),
		clocks.wrong("whole", Label, whole(0, 2, five)),
		calm.right("its count is its usual count", usual(10)),
		calm.wrong("whole, with another usual count", Label, usual(12)),
	}
}
