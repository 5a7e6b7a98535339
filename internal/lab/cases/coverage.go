package cases

func reaching(f Fault, peers ...int) Fault {
	f.Reached = peers
	return f
}

const covered, blurred, left, joining = "covered", "blurred", "left out", "left out, and joining"

// to is a fault of node 0.
func to(do Verb, at, until float64) Fault { return fault(do, nodes(0, 1), at, until) }

// oneNodeTable holds faults of node 0 of twenty, around the epoch from 2 to 3.
type oneNodeTable []Case

// add tries an answer with the node and one without it.
func (t *oneNodeTable) add(name, want string, faults ...Fault) {
	s := in(name, 20, faults...)
	counted, omitted := s.right("counted", whole(19, 3, nodes(0, 20))), s.right("omitted", whole(19, 3, nodes(1, 20)))
	switch want {
	case covered:
		omitted.Broken = Numbers
	case joining:
		counted.Broken = Numbers
		omitted.Replies[0].Scope.Joining = 1
	case left:
		counted.Broken = Numbers
	}
	*t = append(*t, counted, omitted)
}

func oneNodeCases() []Case {
	var all oneNodeTable
	add, one := all.add, nodes(1, 2)
	add("no fault", covered)
	add("a crash in mid-epoch", left, to(Crash, 2.5, 0))
	add("a crash just before the blur", left, to(Crash, 2.96, 0))
	add("a crash in the blur before the end", blurred, to(Crash, 2.97, 0))
	add("a crash in the blur after the end", blurred, to(Crash, 3.03, 0))
	add("a crash after the blur", covered, to(Crash, 3.04, 0))
	add("a crash with its only peer", blurred, reaching(to(Crash, 3.09, 0), 1), fault(Crash, one, 3.09, 0))
	add("a crash with an unrelated router", covered, reaching(to(Crash, 3.09, 0), 2), fault(Crash, one, 3.09, 0))
	add("a crash with one of two peers", covered, reaching(to(Crash, 3.09, 0), 1, 2), fault(Crash, one, 3.09, 0))
	add("a late crash with its only peer", covered, reaching(to(Crash, 3.11, 0), 1), fault(Crash, one, 3.11, 0))
	add("a cut after the end with its only peer", blurred, reaching(fault(Cut, nodes(0, 2), 3.05, 0), 1))
	add("a start before the blur", covered, to(Crash, 1, 1.96))
	add("a start in the blur", blurred, to(Crash, 1, 2.03))
	add("a start after the blur", joining, to(Crash, 1, 2.04))
	add("an instant restart", joining, to(Crash, 2.4, 2.4001))
	for _, do := range []Verb{Pause, Cut, Blackout, DropUplink} {
		name := string(do)
		add("a short "+name, blurred, to(do, 2.3, 2.54))
		add("a long "+name, left, to(do, 2.3, 2.56))
		add("a short "+name+" twice", blurred, to(do, 2.1, 2.3), to(do, 2.6, 2.8))
		add("a long "+name+" that lasts 0.06 into the epoch", left, to(do, 1, 2.06))
		add("a long "+name+" that lasts 0.03 into the epoch", blurred, to(do, 1, 2.03))
		add("a long "+name+" from 0.06 before the end", left, to(do, 2.94, 4))
		add("a "+name+" after the blur", covered, to(do, 3.04, 5))
		add("a "+name+" that is over in time", covered, to(do, 1, 1.7))
	}
	add("a cut that may not be over in time", blurred, to(Cut, 1, 1.8))
	add("a pause that ends before the blur", covered, to(Pause, 1, 1.8))
	for _, do := range []Verb{Pause, Cut, Blackout} {
		name := string(do)
		add("a short cut that runs into a short "+name, blurred, to(Cut, 2.1, 2.3), to(do, 2.25, 2.45))
		add("two short cuts and a "+name+" that last 0.49", blurred, to(Cut, 2.1, 2.3), to(do, 2.25, 2.45), to(Cut, 2.4, 2.59))
		add("two short cuts and a "+name+" that last 0.51", left, to(Cut, 2.1, 2.3), to(do, 2.25, 2.45), to(Cut, 2.4, 2.61))
	}
	add("a short drop that runs into a short blackout", blurred, to(DropUplink, 2.1, 2.3), to(Blackout, 2.25, 2.45))
	add("a short blackout that runs into a short pause", left, to(Blackout, 2.1, 2.3), to(Pause, 2.25, 2.45))
	add("a short cut during a short pause", blurred, to(Cut, 2.1, 2.25), to(Pause, 2.1, 2.25))
	add("a poor line at the end", blurred, to(PoorLine, 2.5, 3.5))
	add("a poor line for 0.09 within the epoch", blurred, to(PoorLine, 1.5, 2.09))
	add("a poor line for 0.09 that reaches into the epoch", blurred, to(PoorLine, 1.92, 2.01))
	add("a poor line for 0.08 that reaches into the epoch", covered, to(PoorLine, 1.96, 2.04))
	add("a poor line that outlasts most others' by 0.02", covered, fault(PoorLine, nodes(1, 15), 1.5, 1.99), to(PoorLine, 1.5, 2.01))
	add("a poor line that outlasts most others' by 0.09", blurred, fault(PoorLine, nodes(1, 15), 1.5, 1.92), to(PoorLine, 1.5, 2.01))
	add("a poor line that is like most others at the end", covered, fault(PoorLine, nodes(1, 15), 2.52, 3.5), to(PoorLine, 2.5, 3.5))
	add("a poor line until just before the epoch", covered, to(PoorLine, 1.5, 1.99))
	add("a poor line for 0.05 twice", covered, to(PoorLine, 2.2, 2.25), to(PoorLine, 2.3, 2.35))
	add("a poor line for a moment at the end", blurred, to(PoorLine, 2.99, 3.01))
	add("other questions", left, to(OtherQuestions, 0, 0))
	add("a wrong clock", covered, to(WrongClock, 0, 0))
	return all
}

// spellAndRunCases start or end a process within a spell.
func spellAndRunCases() []Case {
	var all oneNodeTable
	for _, do := range []Verb{Cut, Blackout, DropUplink} {
		name := string(do)
		all.add("a start late in a long "+name, blurred, to(do, 1, 2.15), to(Crash, 1.5, 1.95))
		all.add("a start 0.26 before the end of a long "+name, left, to(do, 1, 2.21), to(Crash, 1.5, 1.95))
		all.add("a start in a short "+name, blurred, to(do, 1.92, 2.15), to(Crash, 1.5, 1.95))
		all.add("a start in a long "+name+" that lasts 0.03 into the epoch", blurred, to(do, 1, 2.03), to(Crash, 1.5, 1.95))
		all.add("a crash after the end, early in a long "+name, left, to(do, 2.9, 4), to(Crash, 3.05, 0))
	}
	all.add("a pause, a restart and a short cut", blurred, to(Pause, 1.5, 1.9), to(Crash, 1.9, 1.9001), to(Cut, 1.9, 2.1))
	return all
}

// blurCases hold all numbers of a reply to one set of nodes.
func blurCases() []Case {
	few := in("one router is blurred", 20, fault(Crash, nodes(0, 1), 3, 0))
	many := in("1,200 routers are blurred", 3000, fault(PoorLine, nodes(0, 1200), Founded, 0)).after(whole(2999, 2, nodes(10, 3000)))
	fields := func(cover []int, width float64) func(*Reply) {
		return func(r *Reply) { r.FieldsCover, r.Width = cover, width }
	}
	clocks := in("half of the clocks are wrong", 4, fault(WrongClock, nodes(0, 2), 0, 0))
	anHourAhead := whole(3, 63, nodes(0, 4)).with(func(r *Reply) { r.Served = 3.1 })
	return []Case{
		few.wrong("it is in the count and in no field", Numbers, whole(19, 3, nodes(0, 20)).with(fields(nodes(1, 20), 0))),
		many.right("nearly all are counted", whole(2999, 3, nodes(10, 3000))),
		many.right("the same with intervals", whole(2999, 3, nodes(10, 3000)).with(fields(nil, 0.003))),
		many.wrong("the fields lack ten that the count has", Numbers, whole(2999, 3, nodes(0, 3000)).with(fields(nodes(10, 3000), 0))),
		many.wrong("the fields lack 30, beyond their intervals", Numbers, whole(2999, 3, nodes(0, 3000)).with(fields(nodes(30, 3000), 0.003))),
		many.wrong("one that is sure is left out too", Numbers, partition(2999, 3, nodes(1201, 3000), 2990, 3)),
		clocks.right("the id follows them", anHourAhead),
		clocks.wrong("a count of a million", Numbers, anHourAhead.with(func(r *Reply) { r.Count = 1e6 })),
		clocks.wrong("a router is left out", Numbers, anHourAhead.with(func(r *Reply) { r.Covers = nodes(1, 4) })),
	}
}

// shortCutCases say when a side, or a router on a poor line, may answer for itself.
func shortCutCases() []Case {
	few, rest, mesh := nodes(0, 10), nodes(10, 100), whole(99, 3, nodes(0, 100))
	itself, alone := partition(0, 3, few, 100, 3), partition(0, 3, nodes(0, 1), 100, 3)
	brief := in("ten are cut off for 0.08", 100, fault(Cut, few, 2.3, 2.38))
	relayed := in("three short cuts let word through by way of a third router", 100,
		fault(Cut, nodes(0, 2), 2.1, 2.3), fault(Cut, nodes(0, 1), 2.25, 2.45), fault(Cut, nodes(0, 2), 2.4, 2.62))
	relayedBack := in("three short cuts let word out by way of a third router", 100,
		fault(Cut, nodes(0, 2), 2.1, 2.3), fault(Cut, nodes(0, 1), 2.25, 2.45), fault(Cut, nodes(0, 1), 2.4, 2.62))
	sealed := in("three short cuts let nothing through", 100,
		fault(Cut, nodes(0, 2), 2.1, 2.3), fault(Cut, nodes(0, 2), 2.25, 2.45), fault(Cut, nodes(0, 2), 2.4, 2.62))
	return []Case{
		brief.wrong("they answer for themselves", Numbers, itself),
		brief.right("they serve the mesh's answer", whole(0, 3, nodes(0, 100))),
		brief.right("the rest leave them out", partition(99, 3, rest, 100, 3)),
		in("ten are cut off for 0.09", 100, fault(Cut, few, 2.3, 2.39)).right("they answer for themselves", itself),
		in("ten are cut off for 0.01 near the end", 100, fault(Cut, few, 2.97, 2.98)).right("they answer for themselves", itself),
		in("ten are cut off twice within 0.2", 100, fault(Cut, few, 2.3, 2.35), fault(Cut, few, 2.45, 2.5)).right("they answer for themselves", itself),
		in("a blackout of 0.08", 100, to(Blackout, 2.3, 2.38)).wrong("it answers for itself", Numbers, alone),
		in("a blackout of 0.09", 100, to(Blackout, 2.3, 2.39)).right("it answers for itself", alone),
		in("a poor line that gets replies", 100, to(PoorLine, 1.5, 0)).wrong("it answers for itself", Numbers, alone),
		in("a poor line that gets none", 100, to(Unanswered, 1.5, 0)).right("it answers for itself", alone),
		in("a poor line that got some at first", 100, to(Unanswered, 2.1, 0)).wrong("it answers for itself", Numbers, alone),
		in("most lines are poor", 100, fault(PoorLine, nodes(0, 60), 1.5, 0)).wrong("one is left out", Numbers, whole(99, 3, nodes(1, 100))),
		relayed.right("all are counted", mesh),
		relayedBack.right("all are counted", mesh),
		sealed.wrong("all are counted", Numbers, mesh),
	}
}

// sideCases say whose answer a node may serve.
func sideCases() []Case {
	cut := in("30 of 100 are cut off", 100, fault(Cut, nodes(0, 30), 1.2, 0))
	heal := in("a long cut heals 0.06 into the epoch", 100, fault(Cut, nodes(0, 10), 1.2, 2.56))
	short := in("a short cut", 100, fault(Cut, nodes(0, 10), 2.3, 2.4))
	region := in("a small region is cut off, and one other router", 1000, fault(Cut, nodes(0, SmallRegion), 1.2, 0), fault(Cut, nodes(500, 501), 1.2, 0))
	scattered := counted("3% of a large mesh are cut off", 1000, fault(Cut, nodes(100, 130), 1.2, 0))
	uplink := counted("an uplink of six drops", 400, fault(DropUplink, nodes(0, 6), 1.2, 0))
	back := counted("a router is back from a long blackout", 100, fault(Blackout, nodes(0, 1), 2.1, 2.5))
	late := in("a router restarts after a heal", 100, fault(Cut, nodes(0, 30), 1.2, 2.9), fault(Crash, nodes(0, 1), 2.8, 3.05))
	turns := in("two routers' short cuts overlap", 100, fault(Cut, nodes(0, 1), 2.3, 2.47), fault(Cut, nodes(1, 2), 2.45, 2.62))
	longTurns := in("two routers' long cuts overlap", 100, fault(Cut, nodes(0, 1), 2.2, 2.47), fault(Cut, nodes(1, 2), 2.45, 2.72))
	majority := partition(99, 3, nodes(30, 100), 100, 1.5)
	return []Case{
		cut.right("the majority", majority),
		cut.after(majority).right("the minority", partition(0, 3, nodes(0, 30), 100, 1.5).onOtherSide()),
		cut.after(majority).wrong("both sides have one name", Label, partition(0, 3, nodes(0, 30), 100, 1.5)),
		cut.wrong("the minority serves the majority's answer", Numbers, partition(0, 3, nodes(30, 100), 100, 1.5)),
		cut.wrong("the minority finds half of itself", Numbers, partition(0, 3, nodes(0, 15), 100, 1.5)),
		heal.right("the majority counts itself", partition(99, 3.5, nodes(10, 100), 100, 1.5)),
		heal.wrong("both sides are counted", Numbers, whole(99, 3.5, nodes(0, 100))),
		heal.wrong("the minority serves the majority's answer", Numbers, partition(0, 3.5, nodes(10, 100), 100, 1.5)),
		heal.right("both are counted a length later", whole(0, 4.5, nodes(0, 100))),
		short.right("the minority serves an answer without itself", partition(0, 3, nodes(10, 100), 100, 2.5)),
		short.wrong("the majority serves an answer without itself", Numbers, partition(99, 3, nodes(0, 10), 100, 2.5)),
		turns.after(whole(0, 3, append(nodes(2, 100), 0))).right("both serve an answer of the mesh", whole(1, 3, nodes(1, 100))),
		turns.right("one counts the other and not the mesh", partition(1, 3, nodes(0, 2), 100, 2.5)),
		longTurns.wrong("one counts the other and not the mesh", Numbers, partition(1, 3, nodes(0, 2), 100, 2.5)),
		longTurns.after(partition(0, 3, nodes(0, 1), 100, 2.5)).wrong("each counts itself, under one name", Label, partition(1, 3, nodes(1, 2), 100, 2.5)),
		longTurns.wrong("one serves the answer of the mesh", Numbers, whole(1, 3, nodes(2, 100))),
		region.right("it finds all of itself", partition(0, 3, nodes(0, SmallRegion), 1000, 1.5)),
		region.wrong("it falls into several sides", Numbers, partition(0, 3, nodes(0, 20), 1000, 1.5)),
		scattered.right("they fall into several sides", partition(100, 3, nodes(100, 110), 1000, 1.5)),
		scattered.wrong("a part says whole", Label, whole(100, 3, nodes(100, 110))),
		uplink.right("they count themselves", partition(0, 3, nodes(0, 6), 400, 1.5)),
		uplink.wrong("they say whole", Label, whole(0, 3, nodes(0, 6))),
		uplink.wrong("they compare themselves with 300", Label, partition(0, 3, nodes(0, 6), 300, 1.5)),
		uplink.wrong("they find half of themselves", Numbers, partition(0, 3, nodes(0, 3), 400, 1.5)),
		back.right("it counts itself", partition(0, 3, nodes(0, 1), 100, 2.5)),
		back.wrong("it compares itself with 1", Label, partition(0, 3, nodes(0, 1), 1, 2.5)),
		back.wrong("it serves the others' answer", Numbers, whole(0, 3, nodes(1, 100))),
		late.right("it serves the other side's answer", partition(0, 3, nodes(30, 100), 100, 1.5)),
	}
}
