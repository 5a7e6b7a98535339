package cases

import (
	"fmt"
	"slices"
)

// offByOneCases get one router wrong, in meshes of which a third is blurred.
func offByOneCases() (all []Case) {
	for _, size := range []int{12, 300, 2400} {
		open, last := size/3, size-1
		s := in(fmt.Sprintf("of %d a third is blurred, and one crashes", size), size, fault(PoorLine, nodes(0, open), Founded, 0), fault(Crash, nodes(open, open+1), 2.96, 0))
		held, sure := nodes(0, open/2), nodes(open+1, size)
		all = append(all,
			s.right("half of the blurred are counted", whole(last, 3, slices.Concat(held, sure))),
			s.wrong("one that is sure is missing", Numbers, whole(last, 3, slices.Concat(nodes(0, open), sure[:len(sure)-1]))),
			s.wrong("the crashed one is counted", Numbers, whole(last, 3, nodes(0, size))),
		)
	}
	return all
}

// thresholdCases lie just either side of each threshold of the label.
func thresholdCases() []Case {
	losing := func(lost, size int) story {
		return counted(fmt.Sprintf("%d of %d crash at once", lost, size), size, fault(Crash, nodes(0, lost), 1.2, 0))
	}
	returning := func(away, size int) story {
		return counted(fmt.Sprintf("all but %d of %d come back", away, size), size, fault(Crash, nodes(0, away), 1.2, 0), fault(Crash, nodes(away, size/4), 1.2, 2.2)).
			seen(partition(size-1, 2, nodes(size/4, size), float64(size), 1.5), partition(size-1, 3.5, nodes(away, size), float64(size), 1.5))
	}
	joiners := in("100 join 2,000", 2000, fault(Join, nodes(2000, 2100), 2.7, 0))
	return []Case{
		losing(20, 1000).wrong("whole", Label, whole(999, 2, nodes(20, 1000))),
		losing(19, 1000).right("whole", whole(999, 2, nodes(19, 1000))),
		losing(10, 1000).right("partition", partition(999, 2, nodes(10, 1000), 1000, 2)),
		losing(9, 1000).wrong("partition", Label, partition(999, 2, nodes(9, 1000), 1000, 2)),
		losing(2, 40).wrong("whole", Label, whole(39, 2, nodes(2, 40))),
		losing(2, 41).right("whole", whole(40, 2, nodes(2, 41))),
		returning(11, 1000).wrong("whole", Label, whole(999, 6, nodes(11, 1000))),
		returning(10, 1000).right("whole", whole(999, 6, nodes(10, 1000))),
		returning(10, 1000).wrong("partition", Label, partition(999, 6, nodes(10, 1000), 1000, 1.5)),
		returning(3, 100).wrong("whole", Label, whole(99, 6, nodes(3, 100))),
		returning(2, 100).wrong("partition", Label, partition(99, 6, nodes(2, 100), 100, 1.5)),
		joiners.right("80 are joining", whole(0, 3, nodes(0, 2000)).joining(80)),
		joiners.wrong("79 are joining", Label, whole(0, 3, nodes(0, 2000)).joining(79)),
		joiners.right("120 are joining", whole(0, 3, nodes(0, 2000)).joining(120)),
		joiners.wrong("121 are joining", Label, whole(0, 3, nodes(0, 2000)).joining(121)),
	}
}

// statementCases get a label's usual count or since a little wrong.
func statementCases() (all []Case) {
	for _, size := range []int{100, 1000} {
		last, lost, usual := size-1, 3*size/100, float64(size)
		fell := counted(fmt.Sprintf("3%% of %d crash", size), size, fault(Crash, nodes(0, lost), 1.2, 0))
		stating := func(usual, since float64) Reply { return partition(last, 2, nodes(lost, size), usual, since) }
		all = append(all,
			fell.right("since the epoch's end", stating(usual, 2)),
			fell.wrong("since a time to come", Label, stating(usual, 2.9)),
			fell.wrong("it compares itself with less than it counts", Label, stating(0.96*usual, 2)),
			fell.wrong("it compares itself with itself", Label, stating(0.97*usual, 2)),
			fell.wrong("it compares itself with more than there ever were", Label, stating(1.04*usual, 2)),
		)
	}
	steady := counted("one of 200 crashes, and 60 long after", 200, fault(Crash, nodes(0, 1), 1.2, 0), fault(Crash, nodes(1, 61), 20.2, 0)).
		seen(whole(199, 2, nodes(1, 200)), whole(199, 19, nodes(1, 200)), whole(199, 20, nodes(1, 200)))
	shrunk := counted("100 fall to 60, and 30 hours later to 40", 100, fault(Crash, nodes(0, 40), 1.2, 0), fault(Crash, nodes(40, 60), 30*hour+0.2, 0)).
		seen(partition(99, 2, nodes(40, 100), 100, 1.5), whole(99, 29*hour, nodes(40, 100)), whole(99, 30*hour, nodes(40, 100)))
	return append(all,
		steady.right("since the second loss", partition(199, 21, nodes(61, 200), 199, 20.5)),
		steady.wrong("since the first", Label, partition(199, 21, nodes(61, 200), 199, 2)),
		shrunk.right("it compares itself with 60", partition(99, 30*hour+1, nodes(60, 100), 60, 30*hour+1)),
		shrunk.wrong("it compares itself with 100", Label, partition(99, 30*hour+1, nodes(60, 100), 100, 30*hour+1)),
	)
}

// memoryCases hold a side to its own answers through poor lines, blackouts, restarts and returns.
func memoryCases() []Case {
	poor := counted("30 of 100 crash, and one of the rest has a poor line", 100, fault(PoorLine, nodes(99, 100), 2.2, 0), fault(Crash, nodes(0, 30), 2.2, 0))
	restarted := counted("a router on a poor line restarts, and is cut off", 50, to(PoorLine, 3.2, 0), to(Crash, 3.7, 3.8), to(Cut, 5.2, 0))
	cutAgain := func(lost int) story {
		return counted(fmt.Sprintf("30 of 100 return unanswered, and %d are cut off", lost), 100, fault(Cut, nodes(0, 30), 1.2, 2.9), fault(Cut, nodes(0, lost), 4.2, 0)).
			seen(partition(99, 3, nodes(30, 100), 100, 1.5))
	}
	unmended := counted("nine fall to five, rise to six, and two are cut off", 9, fault(Crash, nodes(0, 3), 1.2, 0), fault(Crash, nodes(3, 4), 1.2, 2.2), fault(Cut, nodes(7, 9), 6.2, 0)).
		seen(partition(8, 2, nodes(4, 9), 9, 1.5), partition(8, 6, nodes(3, 9), 9, 1.5))
	joined := counted("one of three is cut off, and a new router joins it", 3, fault(Cut, nodes(1, 3), 1.2, 0), fault(Join, nodes(3, 4), 2.2, 0)).
		seen(partition(0, 2, nodes(0, 1), 3, 1.5))
	stale := counted("50 grow to 100 and fall back, and one returns with an old disk", 50, to(Crash, 3.2, 7.2), fault(Join, nodes(50, 100), 3.7, 0), fault(Crash, nodes(50, 100), 6.2, 0)).
		seen(whole(1, 5, nodes(1, 100)), partition(1, 7, nodes(1, 50), 99, 6.5))
	return []Case{
		stale.right("partition", partition(1, 8.5, nodes(0, 50), 99, 6.5)),
		stale.wrong("whole", Label, whole(1, 8.5, nodes(0, 50))),
		poor.right("it compares itself with 100", partition(99, 4, nodes(30, 100), 100, 2.5)),
		poor.wrong("it compares itself with 90", Label, partition(99, 4, nodes(30, 100), 90, 2.5)),
		restarted.right("it compares itself with 50", partition(0, 6, nodes(0, 1), 50, 5.5)),
		restarted.wrong("it compares itself with 45", Label, partition(0, 6, nodes(0, 1), 45, 5.5)),
		cutAgain(30).right("70 of 100", partition(99, 6, nodes(30, 100), 100, 1.5)),
		cutAgain(30).wrong("70 are whole", Label, whole(99, 6, nodes(30, 100))),
		cutAgain(80).right("20 of 100", partition(99, 6, nodes(80, 100), 100, 1.5)),
		cutAgain(80).wrong("20 of 70", Label, partition(99, 6, nodes(80, 100), 70, 1.5)),
		unmended.right("they compare themselves with nine", partition(8, 7, nodes(7, 9), 9, 1.5)),
		unmended.wrong("they compare themselves with eight", Label, partition(8, 7, nodes(7, 9), 8, 1.5)),
		joined.wrong("whole after 30 hours", Label, whole(0, 30*hour, []int{0, 3})),
	}
}

// edgeCases lie just either side of a blur's edge.
func edgeCases() []Case {
	var all oneNodeTable
	for _, do := range []Verb{Pause, Cut, Blackout, DropUplink} {
		name := string(do)
		all.add("a "+name+" of 0.249", blurred, to(do, 2.3, 2.549))
		all.add("a "+name+" of 0.251", left, to(do, 2.3, 2.551))
		all.add("a long "+name+" that lasts 0.033 into the epoch", blurred, to(do, 1, 2.033))
		all.add("a long "+name+" that lasts 0.034 into the epoch", left, to(do, 1, 2.034))
		all.add("a "+name+" from 0.033 after the end", blurred, to(do, 3.033, 5))
		all.add("a "+name+" from 0.034 after the end", covered, to(do, 3.034, 5))
	}
	all.add("a crash 0.033 before the end", blurred, to(Crash, 2.967, 0))
	all.add("a crash 0.034 before the end", left, to(Crash, 2.966, 0))
	all.add("a start 0.033 before the start", blurred, to(Crash, 1, 1.967))
	all.add("a start 0.034 before the start", covered, to(Crash, 1, 1.966))
	all.add("a poor line for 0.084", blurred, to(PoorLine, 2.3, 2.384))
	all.add("a poor line for 0.083", covered, to(PoorLine, 2.3, 2.383))
	return all
}
