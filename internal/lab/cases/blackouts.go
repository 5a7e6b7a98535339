package cases

// backCases say when a router that was out of an epoch may serve the mesh's answer for it.
func backCases() []Case {
	const size = 300
	without := func(lost int) Reply { return whole(0, 3, nodes(lost, size)) }
	uncovered := func(r *Reply) { r.Uncovered = true }
	served := func(at float64) func(*Reply) { return func(r *Reply) { r.Uncovered, r.Served = true, at } }
	back := in("a router is back from a long blackout", size, to(Blackout, 2.2, 2.6))
	late := in("a router is back from a blackout after the end", size, to(Blackout, 2.6, 3.3))
	return []Case{
		back.right("it serves the mesh's answer, and says so", without(1).with(uncovered)),
		back.wrong("it serves it as its own", Numbers, without(1)),
		back.wrong("it serves one that counts it", Numbers, without(0).with(uncovered)),
		back.wrong("it serves one that lacks another", Numbers, without(2).with(uncovered)),
		late.right("it serves the mesh's answer then", without(1).with(served(3.35))),
		late.wrong("it serves it before", Numbers, without(1).with(served(3.25))),
		late.after(partition(0, 3, nodes(0, 1), size, 3).onOtherSide()).wrong("it serves it after one of its own", Numbers, without(1).with(served(3.35))),
		in("two of 300 are back from a cut", size, fault(Cut, nodes(0, 2), 2.2, 2.6)).right("they serve the mesh's answer", without(2).with(uncovered)),
		in("two of 300 are still cut off", size, fault(Cut, nodes(0, 2), 2.2, 0)).wrong("they serve the mesh's answer", Numbers, without(2).with(uncovered)),
		in("three of 300 are back from a cut", size, fault(Cut, nodes(0, 3), 2.2, 2.6)).wrong("they serve the mesh's answer", Numbers, without(3).with(uncovered)),
		in("the uplink of two of 300 is back", size, fault(DropUplink, nodes(0, 2), 2.2, 2.6)).right("they serve the mesh's answer", without(2).with(uncovered)),
		in("the uplink of three of 300 is back", size, fault(DropUplink, nodes(0, 3), 2.2, 2.6)).wrong("they serve the mesh's answer", Numbers, without(3).with(uncovered)),
		in("a router is back amid a later cut", size, to(Blackout, 2.6, 3.3), fault(Cut, nodes(0, 100), 3.2, 0)).right("it serves the mesh's answer", without(1).with(served(3.35))),
		in("a router is back, and cut off alone", size, to(Blackout, 2.6, 3.3), to(Cut, 3.2, 0)).wrong("it serves the mesh's answer", Numbers, without(1).with(served(3.35))),
		in("nothing happens", size).wrong("a router says that it is not covered", Label, without(0).with(uncovered)),
	}
}
