package cases

import "slices"

// hour is in epoch lengths.
const hour = 60

// trickle crashes the first nodes one by one, evenly over a time.
func trickle(count int, from, length float64) []Fault {
	var faults []Fault
	for node := range count {
		faults = append(faults, fault(Crash, nodes(node, node+1), from+length*float64(node)/float64(count), 0))
	}
	return faults
}

// counted is a story whose starting nodes have all served an answer for the epoch that ended at 1.
func counted(name string, count int, faults ...Fault) story {
	return in(name, count, faults...).seen(whole(0, 1, nodes(0, count)))
}

// fallCases are about the label's first reason.
func fallCases() []Case {
	var tenCuts []Fault
	for first := 0; first < 150; first += 15 {
		tenCuts = append(tenCuts, fault(Cut, nodes(first, first+15), 2.2, 0))
	}
	small := counted("15% are behind ten small cuts", 1000, tenCuts...)
	spread := counted("3% crash within 0.9", 1000, trickle(30, 2.05, 0.9)...)
	slow := counted("2.4% crash within 4.8", 1000, trickle(24, 1.05, 4.8)...)
	slowSeen := slow.seen(whole(999, 2, nodes(5, 1000)), whole(999, 3, nodes(10, 1000)), whole(999, 4, nodes(15, 1000)), whole(999, 5, nodes(20, 1000)))
	refused := counted("2.4% crash at once while nothing is answered", 1000, fault(Crash, nodes(0, 24), 3.2, 0))
	between := counted("1.5% crash", 1000, fault(Crash, nodes(0, 15), 1.2, 0))
	polite := counted("3% leave politely", 100, fault(Leave, nodes(0, 3), 2.2, 0))
	oneCut := counted("one of 1,000 is cut off", 1000, fault(Cut, nodes(0, 1), 1.2, 0))
	oneBack := counted("one of 1,000 is back from a cut", 1000, fault(Cut, nodes(0, 1), 1.2, 3.2)).
		seen(whole(999, 2, nodes(1, 1000)), partition(0, 2, nodes(0, 1), 1000, 1.5).onOtherSide())
	majority, minority := partition(99, 2, nodes(30, 100), 100, 1.5), partition(0, 2, nodes(0, 30), 100, 1.5).onOtherSide()
	cut := counted("30 of 100 are cut off", 100, fault(Cut, nodes(0, 30), 1.2, 0))
	healed := counted("30 of 100 are back at 3.2", 100, fault(Cut, nodes(0, 30), 1.2, 3.2)).seen(majority, minority)
	back := partition(99, 4.5, nodes(0, 100), 100, 1.5)
	wiped := counted("30 of 100 come back wiped", 100, fault(Wipe, nodes(0, 30), 1.2, 3.2)).seen(majority)
	mostWiped := counted("70 of 100 come back wiped", 100, fault(Wipe, nodes(30, 100), 1.2, 3.2)).seen(minority)
	allWiped := counted("the 70 that are left lose their disks", 100, fault(Crash, nodes(0, 30), 1.2, 0), fault(Wipe, nodes(30, 100), 1.2, 1.3))
	powerCut := counted("the 70 that are left lose power", 100, fault(Crash, nodes(0, 30), 3.2, 0), fault(Crash, nodes(30, 100), 3.2, 3.3))
	madeUp := counted("joiners make up for 30 of 100", 100, fault(Cut, nodes(0, 30), 1.2, 0), fault(Join, nodes(100, 130), 3.2, 0)).seen(majority)
	grown := counted("a minority grows to the usual count", 100, fault(Cut, nodes(30, 100), 1.2, 0), fault(Join, nodes(100, 170), 3.2, 0)).seen(minority)
	growth := counted("the mesh triples", 100, fault(Join, nodes(100, 300), 1.6, 0))
	hidden := in("3% crash while 10% are blurred", 1000, fault(PoorLine, nodes(900, 1000), Founded, 0), fault(Crash, nodes(0, 30), 2.2, 0)).
		seen(whole(500, 2, nodes(0, 950)))
	wide := func(r *Reply) { r.Width = 0.008 }
	straddled := counted("2.4% crash", 1000, fault(Crash, nodes(0, 24), 1.2, 0))
	never := in("30 of 100 are cut off before any answer", 100, fault(Cut, nodes(0, 30), 0.2, 0))
	founded := in("a new mesh first counts two of the four that it has heard of", 1, fault(Join, nodes(1, 2), 0.9, 0), fault(Join, nodes(2, 4), 1.9, 0)).
		seen(partition(0, 2, nodes(0, 2), 4, 2), partition(0, 3, nodes(0, 4), 4, 2))
	return []Case{
		founded.right("partition just after", partition(0, 4.5, nodes(0, 4), 4, 2)),
		founded.wrong("partition two epochs after the count", Label, partition(0, 5, nodes(0, 4), 4, 2)),
		small.right("partition", partition(999, 3, nodes(150, 1000), 1000, 2.5)),
		small.wrong("whole", Label, whole(999, 3, nodes(150, 1000))),
		spread.right("partition", partition(999, 3, nodes(30, 1000), 1000, 3)),
		spread.wrong("whole", Label, whole(999, 3, nodes(30, 1000))),
		slowSeen.right("whole", whole(999, 6, nodes(24, 1000))),
		slowSeen.wrong("partition", Label, partition(999, 6, nodes(24, 1000), 1000, 5)),
		slow.right("whole after refusals", whole(999, 6, nodes(24, 1000))),
		slow.right("partition after refusals", partition(999, 6, nodes(24, 1000), 1000, 6)),
		refused.wrong("whole", Label, whole(999, 6, nodes(24, 1000))),
		between.right("whole", whole(999, 2, nodes(15, 1000))),
		between.right("partition", partition(999, 2, nodes(15, 1000), 1000, 1.5)),
		straddled.wrong("whole", Label, whole(999, 2, nodes(24, 1000))),
		straddled.right("whole, with a count that may be 1.7% down", whole(999, 2, nodes(24, 1000)).with(wide)),
		polite.wrong("whole", Label, whole(99, 3, nodes(3, 100))),
		oneCut.right("the others say whole", whole(999, 3, nodes(1, 1000))),
		oneCut.wrong("the others say partition", Label, partition(999, 3, nodes(1, 1000), 1000, 1.5)),
		oneBack.right("whole", whole(999, 4.5, nodes(0, 1000))),
		oneBack.wrong("partition", Label, partition(999, 4.5, nodes(0, 1000), 1000, 1.5)),
		cut.wrong("the minority has an empty scope", Label, Reply{By: 0, End: 3, Covers: nodes(0, 30)}),
		cut.wrong("no usual count", Label, partition(99, 3, nodes(30, 100), 0, 0)),
		cut.wrong("a usual count that is too low", Label, partition(99, 3, nodes(30, 100), 80, 1.5)),
		cut.wrong("a usual count that is too high", Label, partition(99, 3, nodes(30, 100), 120, 1.5)),
		cut.wrong("since long before the cut", Label, partition(99, 3, nodes(30, 100), 100, -3)),
		cut.seen(majority).wrong("since moves on", Label, partition(99, 6, nodes(30, 100), 100, 6)),
		cut.seen(majority).wrong("the majority says whole after 23 hours", Label, whole(99, 23*hour, nodes(30, 100))),
		cut.seen(majority).right("the majority says whole after 25 hours", whole(99, 25*hour, nodes(30, 100))),
		cut.seen(minority).wrong("the minority says whole after 25 hours", Label, whole(0, 25*hour, nodes(0, 30))),
		healed.right("whole at once", whole(99, 4.5, nodes(0, 100))),
		healed.seen(back).right("partition just after", partition(99, 6, nodes(0, 100), 100, 1.5)),
		healed.seen(back).wrong("partition two epochs after the count", Label, partition(99, 6.5, nodes(0, 100), 100, 1.5)),
		wiped.right("whole", whole(99, 4.5, nodes(0, 100))),
		wiped.seen(back).right("partition two epochs after the count", partition(99, 6.5, nodes(0, 100), 100, 1.5)),
		mostWiped.wrong("whole", Label, whole(0, 6.5, nodes(0, 100))),
		allWiped.right("whole", whole(99, 5, nodes(30, 100))),
		powerCut.wrong("whole", Label, whole(99, 5, nodes(30, 100))),
		madeUp.right("whole", whole(99, 8, nodes(30, 130))),
		madeUp.right("partition", partition(99, 8, nodes(30, 130), 100, 1.5)),
		grown.wrong("whole", Label, whole(0, 8, append(nodes(0, 30), nodes(100, 170)...)).onOtherSide()),
		growth.wrong("partition", Label, partition(0, 3, nodes(0, 300), 300, 2)),
		hidden.wrong("whole", Label, whole(500, 3, nodes(30, 950))),
		hidden.right("whole, with the number made up by the blurred", whole(500, 3, nodes(30, 980))),
		never.right("whole", whole(0, 3, nodes(0, 30))),
		never.right("it goes by the 40 that it has heard of", partition(0, 3, nodes(0, 30), 40, 3)),
		in("a new mesh", 100).wrong("partition", Label, partition(0, 3, nodes(0, 100), 100, 3)),
	}
}

// stepCases say between which answers a loss is a fall.
func stepCases() []Case {
	two := counted("two of 90 crash", 90, fault(Crash, nodes(0, 2), 1.2, 0))
	three := counted("three of 140 crash within 0.6, over three ids", 140, trickle(3, 1.45, 0.9)...).seen(whole(99, 1.5, nodes(1, 140)), whole(99, 2, nodes(2, 140)))
	skipped := counted("three of 140 crash over three ids, and the first is refused", 140, trickle(3, 1.45, 0.9)...).seen(whole(99, 2, nodes(2, 140)))
	twoIDs := counted("three of 140 crash over two ids", 140, trickle(3, 1.2, 0.6)...).seen(whole(99, 1.5, nodes(2, 140)))
	return []Case{
		two.right("whole", whole(89, 2, nodes(2, 90))),
		two.wrong("partition", Label, partition(89, 2, nodes(2, 90), 90, 1.5)),
		three.right("whole", whole(99, 2.5, nodes(3, 140))),
		three.wrong("partition", Label, partition(99, 2.5, nodes(3, 140), 140, 2.5)),
		skipped.right("whole", whole(99, 2.5, nodes(3, 140))),
		skipped.wrong("partition", Label, partition(99, 2.5, nodes(3, 140), 140, 2.5)),
		twoIDs.right("partition", partition(99, 2, nodes(3, 140), 140, 2)),
		twoIDs.wrong("whole", Label, whole(99, 2, nodes(3, 140))),
	}
}

// shortfallCases are about the label's second reason, and sides that come to under half by small steps.
func shortfallCases() []Case {
	oneOf := func(name string, do Verb, count int) story {
		return counted(name, count, fault(do, nodes(0, 1), 1.2, 0))
	}
	twenty, polite := oneOf("one of twenty crashes", Crash, 20), oneOf("one of twenty leaves politely", Leave, 20)
	thirty, fifty := oneOf("one of thirty crashes", Crash, 30), oneOf("one of fifty crashes", Crash, 50)
	short := partition(19, 2, nodes(1, 20), 20, 1.5)
	three, four := oneOf("one of three is cut off", Cut, 3), counted("four are cut in two", 4, fault(Cut, nodes(0, 2), 1.2, 0))
	stepwise := func(name string, lost int) story {
		s := counted(name, 10, trickle(lost, 1.2, 2*float64(lost))...)
		for node := 1; node <= lost; node++ {
			s = s.seen(partition(9, 2*float64(node), nodes(node, 10), 10, 1.5))
		}
		return s
	}
	five, six := stepwise("five of ten crash one by one", 5), stepwise("six of ten crash one by one", 6)
	adding := counted("six of 100 crash one by one", 100, trickle(6, 1.2, 6)...)
	for node := 1; node < 5; node++ {
		adding = adding.seen(whole(99, 1+float64(node), nodes(node, 100)))
	}
	wave := counted("a mesh is cut during a wave of joiners", 100, fault(Join, nodes(100, 200), 1.2, 0), fault(Cut, slices.Concat(nodes(0, 50), nodes(100, 150)), 2.2, 0)).
		seen(whole(99, 2, nodes(0, 100)).joining(100))
	side := slices.Concat(nodes(50, 100), nodes(150, 200))
	return []Case{
		twenty.wrong("whole", Label, whole(19, 2, nodes(1, 20))),
		twenty.right("partition", short),
		twenty.seen(short).wrong("whole after 25 minutes", Label, whole(19, 25, nodes(1, 20))),
		twenty.seen(short).right("whole after 35 minutes", whole(19, 35, nodes(1, 20))),
		twenty.seen(short, partition(19, 35, nodes(1, 20), 20, 1.5)).wrong("partition after 40 minutes", Label, partition(19, 40, nodes(1, 20), 20, 1.5)),
		polite.right("whole", whole(19, 2, nodes(1, 20))),
		polite.right("partition", short),
		thirty.right("whole", whole(29, 2, nodes(1, 30))),
		thirty.seen(partition(29, 2, nodes(1, 30), 30, 1.5)).right("partition", partition(29, 6, nodes(1, 30), 30, 1.5)),
		fifty.seen(whole(49, 2, nodes(1, 50))).wrong("partition later", Label, partition(49, 6, nodes(1, 50), 50, 1.5)),
		three.wrong("the two say whole", Label, whole(2, 3, nodes(1, 3))),
		three.wrong("the one says whole", Label, whole(0, 3, nodes(0, 1))),
		four.wrong("whole", Label, whole(0, 3, nodes(0, 2))),
		four.right("partition", partition(0, 3, nodes(0, 2), 4, 1.5)),
		five.wrong("whole", Label, whole(9, 17, nodes(5, 10))),
		five.right("whole after seven hours", whole(9, 7*hour, nodes(5, 10))),
		six.wrong("whole after 30 hours", Label, whole(9, 30*hour, nodes(6, 10))),
		six.right("since stays", partition(9, 19, nodes(6, 10), 10, 1.5)),
		six.wrong("since moves on", Label, partition(9, 19, nodes(6, 10), 10, 16)),
		six.wrong("it compares itself with nine", Label, partition(9, 19, nodes(6, 10), 9, 1.5)),
		adding.wrong("whole at 94", Label, whole(99, 7, nodes(6, 100))),
		wave.wrong("whole", Label, whole(99, 3.5, side)),
		wave.right("partition", partition(99, 3.5, side, 200, 3)),
	}
}

// joiningCases are about scope.joining.
func joiningCases() []Case {
	early, late := in("ten join 0.3 before the end", 100, fault(Join, nodes(100, 110), 2.7, 0)), in("ten join 0.1 before the end", 100, fault(Join, nodes(100, 110), 2.9, 0))
	behind := in("ten join behind a cut", 100, fault(Join, nodes(100, 110), 2.2, 0), fault(Cut, nodes(100, 110), 2.1, 0))
	reply := whole(99, 3, nodes(0, 100))
	return []Case{
		early.right("nine are joining", reply.joining(9)),
		early.wrong("eight are joining", Label, reply.joining(8)),
		early.wrong("twelve are joining", Label, reply.joining(12)),
		late.right("none is joining", reply),
		late.right("ten are joining", reply.joining(10)),
		behind.right("none is joining", reply),
		behind.wrong("ten are joining", Label, reply.joining(10)),
	}
}

// usualCases say which of its earlier counts a side compares itself with.
func usualCases() []Case {
	restarts, loss := fault(Crash, nodes(0, 30), 2.2, 2.3), fault(Crash, nodes(0, 20), 4.2, 0)
	dipped := counted("30 of 100 restart and 20 crash while nothing is answered", 100, restarts, loss)
	dipSeen := dipped.seen(partition(99, 2.5, nodes(30, 100), 100, 2.5))
	poorAlone := counted("one of 100 has a poor line, and is cut off", 100, fault(PoorLine, nodes(99, 100), 2.2, 0), fault(Cut, nodes(99, 100), 2.2, 0))
	grown := counted("a router misses the count of a mesh that doubles", 50, fault(Unanswered, nodes(0, 1), 2.2, 0), fault(Join, nodes(50, 100), 2.2, 0)).
		seen(whole(1, 4, nodes(1, 100)))
	twice := counted("100 fall to 70 and then to 40", 100, fault(Crash, nodes(0, 30), 1.2, 0), fault(Crash, nodes(30, 60), 4.2, 0)).
		seen(partition(99, 2, nodes(30, 100), 100, 1.5), partition(99, 4, nodes(30, 100), 100, 1.5))
	merged := counted("two minorities that were cut off at different times meet", 100,
		fault(Cut, nodes(0, 10), 1.2, 6.2), fault(Cut, nodes(0, 30), 4.2, 0)).
		seen(partition(0, 2, nodes(0, 10), 100, 1.5).onOtherSide(), partition(99, 2, nodes(10, 100), 100, 1.5)).
		seen(partition(10, 5, nodes(10, 30), 100, 1.5), partition(0, 5, nodes(0, 10), 100, 1.5).onOtherSide())
	return []Case{
		dipped.right("partition", partition(99, 5, nodes(20, 100), 100, 4.5)),
		dipped.wrong("whole", Label, whole(99, 5, nodes(20, 100))),
		dipped.wrong("it compares itself with 85", Label, partition(99, 5, nodes(20, 100), 85, 4.5)),
		dipSeen.right("partition after the dip", partition(99, 5, nodes(20, 100), 100, 2.5)),
		dipSeen.wrong("whole after the dip", Label, whole(99, 5, nodes(20, 100))),
		poorAlone.right("it compares itself with 100", partition(99, 4, nodes(99, 100), 100, 2.5)),
		poorAlone.wrong("it compares itself with 90", Label, partition(99, 4, nodes(99, 100), 90, 2.5)),
		grown.right("it compares itself with 50", partition(0, 6, nodes(0, 1), 50, 5.5)),
		grown.right("it compares itself with 99", partition(0, 6, nodes(0, 1), 99, 5.5)),
		grown.wrong("it compares itself with 45", Label, partition(0, 6, nodes(0, 1), 45, 5.5)),
		twice.right("it compares itself with 100", partition(99, 5, nodes(60, 100), 100, 1.5)),
		twice.wrong("it compares itself with 70", Label, partition(99, 5, nodes(60, 100), 70, 1.5)),
		merged.right("partition", partition(0, 8, nodes(0, 30), 100, 1.5)),
		merged.wrong("whole", Label, whole(0, 8, nodes(0, 30))),
		merged.wrong("they compare themselves with the larger", Label, partition(0, 8, nodes(0, 30), 20, 1.5)),
	}
}

// memberCases are about when a router stops being new.
func memberCases() []Case {
	thinned := counted("70 of 100 take in 20, who are away for a while as 30 more fail", 100,
		fault(Crash, nodes(0, 30), 1.2, 0), fault(Join, nodes(100, 120), 2.2, 0), fault(Crash, nodes(30, 60), 4.2, 0),
		fault(Crash, nodes(100, 120), 4.2, 5.2), fault(Join, nodes(120, 160), 5.2, 0))
	missed := counted("70 of 100 take in 20, who are down from then until 30 more have failed", 100,
		fault(Crash, nodes(0, 30), 1.2, 0), fault(Join, nodes(100, 120), 2.2, 0), fault(Crash, nodes(30, 60), 4.2, 0),
		fault(Crash, nodes(100, 120), 2.4, 5.2), fault(Join, nodes(120, 160), 5.2, 0))
	waited := counted("60 of 100 fail, and then the lines of 60 come up that were switched on long before", 100,
		fault(Blackout, nodes(100, 160), 0.1, 5.2), fault(Join, nodes(100, 160), 0.2, 0), fault(Crash, nodes(0, 60), 3.2, 0))
	short := func(end float64, routers []int) Reply { return partition(99, end, routers, 100, 1.5) }
	majority := short(2, nodes(30, 100))
	behind := counted("60 of 100 fail, and then 60 come that had started behind a cut long before", 100,
		fault(Cut, nodes(100, 160), 0.1, 5.2), fault(Join, nodes(100, 160), 0.2, 0), fault(Crash, nodes(0, 60), 3.2, 0))
	filled := []Reply{whole(99, 2.5, nodes(0, 100)), whole(99, 3, nodes(0, 100)), partition(99, 3.5, nodes(60, 100), 100, 3.5), partition(99, 7, nodes(60, 160), 100, 3.5)}
	waited, behind = waited.seen(filled...), behind.seen(filled...)
	replaced := counted("60 of 70 of 100 are replaced, the side dips under half, and the 30 come back", 100,
		fault(Crash, nodes(0, 30), 1.2, 6.2), fault(Join, nodes(100, 160), 2.2, 0), fault(Crash, nodes(30, 90), 3.1, 0), fault(Crash, nodes(100, 130), 4.2, 6.2)).
		seen(majority, short(4, nodes(90, 160)), short(5, slices.Concat(nodes(90, 100), nodes(130, 160))))
	return []Case{
		waited.right("partition", partition(99, 10, nodes(60, 160), 100, 3.5)),
		waited.wrong("whole", Label, whole(99, 10, nodes(60, 160))),
		behind.right("partition", partition(99, 10, nodes(60, 160), 100, 3.5)),
		behind.wrong("whole", Label, whole(99, 10, nodes(60, 160))),
		thinned.seen(majority, short(4, nodes(30, 120)), short(5, nodes(60, 100))).wrong("whole, though it had counted them", Label, whole(99, 8, nodes(60, 160))),
		thinned.seen(majority, short(4, nodes(30, 120)), short(5, nodes(60, 100))).right("partition", short(8, nodes(60, 160))),
		replaced.right("whole, as the lost are back", whole(99, 9, slices.Concat(nodes(0, 30), nodes(90, 160)))),
		thinned.seen(majority, short(5, nodes(60, 100))).wrong("whole, though it had never counted them", Label, whole(99, 8, nodes(60, 160))),
		missed.seen(majority, short(4, nodes(30, 100)), short(5, nodes(60, 100))).wrong("whole", Label, whole(99, 8, nodes(60, 160))),
	}
}
