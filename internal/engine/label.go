package engine

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/label"
	"tidepool.example/tidepool/internal/engine/outcome"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/seat"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
	shared "tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

const (
	// goodbyes go to routers beside the keepers, who may be leaving too.
	goodbyes = 4
	// longestRoll is how long a command can wait for a pass, and longestSilence how long it waits for any router.
	longestRoll, longestSilence = 12 * time.Second, 3 * time.Second
)

func newLabel(cfg *protocol.Config) *label.Router {
	d := &cfg.Saved
	saved := label.Saved{Memory: d.Memory, Origin: d.Origin, Heard: d.Heard, Ledger: d.Ledger, Exact: d.Label}
	if saved.Origin.Tag == 0 { // earlier releases kept only a birth, or whether the router was new
		if saved.Origin.Born = d.Born; d.Newcomer {
			saved.Origin.Born = d.Memory.Date()
		}
	}
	// A router that has run alone for lack of contacts gives up that mesh for the one that it is told to join.
	if d.Outsider && d.Memory.Epoch != 0 && cfg.Founding == nil && len(cfg.Seeds)+len(d.Contacts) > 0 {
		saved = label.Saved{}
	}
	return label.New(label.Schedule(cfg.Schedule()), saved, cmp.Or(cfg.Folder, uint64(cfg.ID)), uint64(cfg.ID))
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
	if n.clock.Confirmed() {
		n.label.ConfirmTime()
	}
	return n.label.Report(n.env.Now, int64(epoch), partOf(standing), n.seat.Role() == seat.Keeper)
}

// offerLabel adds a keeper's own memory to its seat's news.
func (n *Node) offerLabel(p wire.Pass, news *label.News) {
	if epoch, answers := n.env.EpochOf(p); answers {
		n.label.Offer(int64(epoch), news)
	}
}

func (n *Node) decideLabel(epoch protocol.EpochID, t tally.Totals, news *label.News) (verdict []byte) {
	return n.label.Decide(news, censusOf(epoch, t))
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

// Leave implements protocol.Running. The goodbye goes to the seat's keepers and a few contacts, since it gets no second try.
func (n *Node) Leave(now protocol.Instant) {
	n.advance(now)
	for _, s := range n.keeping.shifts { // or its own last entry would be lost, and the goodbye a step late
		s.desk.Flush()
	}
	until := n.env.Current()
	if len(n.entered) > 0 {
		until = n.entered[len(n.entered)-1].pass + 1
	}
	from := until
	for _, own := range slices.Backward(n.entered) {
		if own.standing == wire.Out {
			break
		}
		if own.held {
			from = own.pass
		}
	}
	goodbye := &wire.Goodbye{Leave: n.label.Goodbye(n.firstEpochFrom(from), n.firstEpochFrom(until))}
	if goodbye.Leave == nil {
		return
	}
	for _, k := range n.seat.Home.Current.Keepers {
		n.net.Tell(overlay.Direct(k.Peer()), goodbye)
	}
	for _, addr := range (rooms{n}).Peers(goodbyes) {
		n.net.Tell(overlay.Direct(wire.Peer{Addr: shared.AddressOf(addr)}), goodbye)
	}
}

func (n *Node) firstEpochFrom(p wire.Pass) int64 {
	before, _ := n.env.EpochOf(p - 1)
	return int64(before) + 1
}

func (n *Node) onGoodbye(m *wire.Goodbye) {
	if n.label.HearGoodbye(m.Leave) != nil {
		n.net.Malformed++
	}
}

// CallRoll implements protocol.Labeling. Every pass is a roll call, so it only begins the wait for one.
func (n *Node) CallRoll(now protocol.Instant) { n.rollEnds = now + min(n.env.Epoch, longestRoll) }

// CallingRoll implements protocol.Labeling.
func (n *Node) CallingRoll(now protocol.Instant) bool {
	_, settled := n.WordAfterRoll(now)
	return !settled && now < n.rollEnds
}

// WordAfterRoll implements protocol.Labeling.
func (n *Node) WordAfterRoll(now protocol.Instant) (protocol.Word, bool) {
	word := n.WordFor(now)
	return word, word.Count != 0 || !n.inAMesh()
}

// WordFor implements protocol.Labeling. A member without a pass calls all that it knows, so a silence shows that they are missing.
func (n *Node) WordFor(now protocol.Instant) protocol.Word {
	word, ok := n.label.WordFor(now)
	if silence := min(n.net.Quiet(), now-n.born); !ok && n.seat.Member && silence >= min(n.env.Part(4), longestSilence) {
		return n.label.WordAbout(label.Census{Epoch: int64(n.env.EndedBy(n.MeshTime(now))), Joining: 1})
	}
	return word
}

// AcceptLosses implements protocol.Labeling.
func (n *Node) AcceptLosses(now protocol.Instant, word protocol.Word) {
	n.label.AcceptLosses(word, now)
}

// ResumeWord implements protocol.Labeling.
func (n *Node) ResumeWord(_ protocol.Instant, word protocol.Word) {
	n.label.AcceptLosses(word, label.EarlierBoot)
}

// ResumeWordOfAge implements protocol.Labeling.
func (n *Node) ResumeWordOfAge(now protocol.Instant, word protocol.Word, age time.Duration) {
	n.label.AcceptLosses(word, now-age)
}

// Needs implements protocol.Labeling.
func (n *Node) Needs(word protocol.Word, onDisk protocol.Memory) bool {
	return n.label.Needs(word, onDisk)
}
