package cases

import "slices"

// All lists every case.
func All() []Case {
	return slices.Concat(oneNodeCases(), spellAndRunCases(), blurCases(), shortCutCases(), sideCases(), fallCases(), memberCases(), stepCases(), shortfallCases(), joiningCases(), usualCases(),
		offByOneCases(), thresholdCases(), statementCases(), memoryCases(), edgeCases(), returnCases(), wordCases(), bootCases(), pastCases(), backCases())
}

// nodes lists the numbers from first up to, but not including, end.
func nodes(first, end int) []int {
	var list []int
	for node := first; node < end; node++ {
		list = append(list, node)
	}
	return list
}

func fault(do Verb, nodes []int, at, until float64) Fault {
	return Fault{Do: do, Nodes: nodes, At: at, Until: until}
}

// whole is a reply with that label.
func whole(by int, end float64, covers []int) Reply {
	return Reply{By: by, End: end, Covers: covers, Scope: Scope{Kind: "whole", Side: "a"}}
}

// partition is a reply with that label.
func partition(by int, end float64, covers []int, usual, since float64) Reply {
	return Reply{By: by, End: end, Covers: covers, Scope: Scope{Kind: "partition", Side: "a", Usual: usual, Since: since}}
}

func (r Reply) with(change func(*Reply)) Reply {
	change(&r)
	return r
}

func (r Reply) onOtherSide() Reply {
	r.Scope.Side = "b"
	return r
}

func (r Reply) joining(count float64) Reply {
	r.Scope.Joining = count
	return r
}

// story is a history in which several replies are tried.
type story struct {
	name    string
	nodes   int
	faults  []Fault
	earlier []Reply
}

func in(name string, nodes int, faults ...Fault) story {
	return story{name: name, nodes: nodes, faults: faults}
}

func (s story) after(replies ...Reply) story {
	s.earlier = slices.Concat(s.earlier, replies)
	return s
}

// seen adds replies that every node they cover has served.
func (s story) seen(replies ...Reply) story {
	for _, r := range replies {
		r.Everyone = true
		s = s.after(r)
	}
	return s
}

func (s story) right(name string, r Reply) Case { return s.wrong(name, "", r) }

func (s story) wrong(name string, broken Promise, r Reply) Case {
	return Case{s.name + ": " + name, s.nodes, s.faults, append(slices.Clone(s.earlier), r), broken}
}
