package engine

import (
	"tidepool.example/tidepool/internal/engine/halves"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/tally"
)

// After a heal the smaller side's routers are out of the ring's answer for an epoch. The same passes sum them apart, and they go on serving that.

// sideAnswers rounds the sides of a settled pass.
func (n *Node) sideAnswers(p wire.Pass, total *halves.Mass) (answers map[uint16]*wire.SideAnswer) {
	if len(total.Sides) == 0 || total.Mixed {
		return nil
	}
	layout := tally.LayoutOf(total.Revision.Questions)
	answers = map[uint16]*wire.SideAnswer{}
	for _, s := range total.Sides {
		n.env.Tracef("sums side %04x in pass %d: %d sure and %d doubted of %d", s.Name, p, s.Sure.Count(), s.Doubted.Count(), s.Routers)
		totals := layout.Round(s.Sure, s.Doubted)
		if !s.Mixed && s.Together() && s.Sure.Count() > 0 && layout.Count(totals).Served && 100*total.Doubted.Joining() <= s.Sure.Count() {
			answers[s.Name] = &wire.SideAnswer{
				Routers: s.Routers, Joining: total.Sure.Joining(), Revision: wire.TagOf(total.Revision), Totals: layout.AppendChange(nil, tally.Totals{}, totals),
			}
			if _, _, audited := n.auditor(p); audited {
				answers[s.Name].Holding = total.SideDigest(s)
			}
		}
	}
	return answers
}

// serveSide shows the answer of the side that the router has come back from, under the label that it last had there.
func (n *Node) serveSide(p wire.Pass, m *wire.SideAnswer) {
	e, last, own := &n.env, n.newest(), n.entered.find(p)
	epoch, answers := e.EpochOf(p)
	part, revision := n.log.Return(e.Schedule, p), n.questions.Find(m.Revision)
	if !answers || own == nil || !own.held || part.Standing != wire.In || !n.log.Gathered(e.Schedule, p, m.Routers) || revision == nil ||
		last == nil || last.Epoch >= epoch || uint16(last.Side) != part.Side || !last.Partition {
		return
	}
	totals, err := tally.LayoutOf(revision.Questions).ApplyChange(tally.Totals{}, m.Totals)
	if err != nil {
		n.net.Malformed++
		return
	}
	if sure, doubted, _ := totals.Routers(); 10*(sure+doubted+2) < 9*last.UsualCount { // or the label may have ended
		r := *last
		r.Epoch, r.Revision, r.Candidate, r.Joining, r.Uncovered, r.Totals = epoch, revision, totals.Digest(), m.Joining, false, totals
		n.date(&r)
		if auditor, _, ok := n.auditor(p); ok {
			auditor.Concluded(epoch, r.Candidate, m.Holding)
		}
		n.show(&r, true)
	}
}
