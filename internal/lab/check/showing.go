package check

// Showing is an answer's count and first mean, beside the truth of the side that it was held to.
type Showing struct {
	// End is in epoch lengths.
	End         float64
	Nodes       int
	Count, Mean Compared
}

// Compared is a served number and the range that the blurs allow its truth.
type Compared struct {
	Number
	TrueLow, TrueHigh float64
}

// Showings lists the answers that more than one node served, in no order. It follows Report.
func (g *Grader) Showings() (all []Showing) {
	for _, groups := range g.byEpoch {
		for _, grp := range groups {
			if grp.showing != nil {
				all = append(all, *grp.showing)
			}
		}
	}
	return all
}

func (j *judge) show(grp *group, v *view) {
	if grp.nodes == 1 {
		return
	}
	a, t := grp.answer, v.truth()
	count, mean := t.cells[nodesCell], t.of(figure{measure: measureMean})
	grp.showing = &Showing{
		End: j.lengths(j.window(a.Epoch.ID).To), Nodes: grp.nodes,
		Count: Compared{a.Count, count.low, count.high}, Mean: Compared{a.Fields[fieldNames[0]].Mean, mean.low, mean.high},
	}
}
