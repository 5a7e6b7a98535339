package engine

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/engine/label"
	"tidepool.example/tidepool/internal/engine/outcome"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

func newLabel(cfg *protocol.Config) *label.Router {
	d := &cfg.Saved
	saved := label.Saved{Memory: d.Memory, Origin: d.Origin, Heard: d.Heard, Ledger: d.Ledger, Exact: d.Label}
	return label.New(label.Schedule(cfg.Schedule()), saved, cmp.Or(cfg.Folder, uint64(cfg.ID)))
}

func (n *Node) savedLabel() protocol.Saved {
	s := n.label.Saved()
	return protocol.Saved{Memory: s.Memory, Origin: s.Origin, Heard: s.Heard, Label: s.Exact}
}

func partOf(standing wire.Standing) label.Part {
	switch standing {
	case wire.In:
		return label.Counted
	case wire.Joining:
		return label.Joining
	default:
		return label.Out
	}
}

func censusOf(epoch protocol.EpochID, t tally.Totals) label.Census {
	sure, doubted, joining := t.Routers()
	return label.Census{Epoch: int64(epoch), Sure: sure, Doubted: doubted, Joining: joining}
}

// report goes with the router's entry.
func (n *Node) report(epoch protocol.EpochID, standing wire.Standing) []byte {
	if part := partOf(standing); part != label.Out {
		return n.label.Report(n.env.Now, int64(epoch), part)
	}
	return nil
}

// offerLabel adds a keeper's own memory to its seat's news.
func (n *Node) offerLabel(p wire.Pass, news *label.News) {
	if epoch, answers := n.env.EpochOf(p); answers {
		n.label.Offer(n.env.Now, int64(epoch), news)
	}
}

func (n *Node) decideLabel(epoch protocol.EpochID, t tally.Totals, news *label.News) (verdict []byte) {
	return n.label.Decide(n.env.Now, news, censusOf(epoch, t))
}

// hearLabel takes an outcome's verdict, and labels its result.
func (n *Node) hearLabel(r *protocol.Result, o *outcome.Outcome) bool {
	part := label.Out
	if own := n.entered.find(o.Pass); own != nil && own.held {
		part = partOf(own.standing)
	}
	l, err := n.label.Hear(n.env.Now, censusOf(r.Epoch, o.Totals), o.Verdict, part)
	if err != nil {
		n.net.Malformed++
		return false
	}
	r.Partition, r.UsualCount, r.Since, n.net.Missing = l.Partition, l.UsualCount, protocol.EpochID(l.Since), l.Partition
	return true
}

// Leave implements protocol.Running. The router is simply missed in the next pass.
func (*Node) Leave(protocol.Instant) {}

// CallRoll implements protocol.Labeling. Every pass is a roll call.
func (*Node) CallRoll(protocol.Instant) {}

// CallingRoll implements protocol.Labeling.
func (*Node) CallingRoll(protocol.Instant) bool { return false }

// WordAfterRoll implements protocol.Labeling.
func (n *Node) WordAfterRoll(now protocol.Instant) (protocol.Word, bool) { return n.label.WordFor(now) }

// WordFor implements protocol.Labeling.
func (n *Node) WordFor(now protocol.Instant) protocol.Word {
	word, _ := n.label.WordFor(now)
	return word
}

// AcceptLosses implements protocol.Labeling.
func (n *Node) AcceptLosses(_ protocol.Instant, word protocol.Word) { n.label.AcceptLosses(word) }

// ResumeWord implements protocol.Labeling.
func (n *Node) ResumeWord(_ protocol.Instant, word protocol.Word) { n.label.AcceptLosses(word) }

// ResumeWordOfAge implements protocol.Labeling.
func (n *Node) ResumeWordOfAge(_ protocol.Instant, word protocol.Word, _ time.Duration) {
	n.label.AcceptLosses(word)
}

// Needs implements protocol.Labeling.
func (n *Node) Needs(word protocol.Word, onDisk protocol.Memory) bool {
	return n.label.Needs(word, onDisk)
}
