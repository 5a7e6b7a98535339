package presence

import "testing"

func TestABriefRivalIsNoProofOfACutWhereOnlyTheLinksHaveQueues(t *testing.T) {
	p, epoch := seen("66666666666666")
	last, measure := p.slot, history("aaaaaaaaaaaaaa")
	p.slot, p.links = slotIn(last, 4), []link{{slow: true, proven: true, heard: 3}, {slow: true, proven: true, heard: 3}}
	p.reviewEvidence()
	p.slot = last
	for i, tag := range history("aaaabbaaaaaaaa") {
		p.tags[slotIn(last, i)%keptSlots] = tag
	}
	p.inOffice, p.winners[(p.slot-1)%openSlots].history = p.company, measure
	if own := p.Testimony(epoch, false); Judge(&own, &measure, Hearing{}) != Doubt {
		t.Error("the router is not in doubt")
	}
}

func TestABriefRivalBehindAQueueIsNoProofOfACut(t *testing.T) {
	const calm, none = "aaaaaaaaaaaaaa", -1
	for _, c := range []struct {
		name, router string
		queuedIn     int
		want         Verdict
	}{
		{"a rival behind a queue", "aaaabbaaaaaaaa", 4, Doubt},
		{"one that was elected behind a queue", "aaaabbaaaaaaaa", 3, Doubt},
		{"one as the history begins", "bbaaaaaaaaaaaa", 0, Doubt},
		{"a short cut without a queue", "aaaabbaaaaaaaa", none, Out},
		{"a queue at another time", "aaaabbaaaaaaaa", 8, Out},
		{"a longer cut behind a queue", "aaaabbbaaaaaaa", 4, Out},
	} {
		p, epoch := seen("66666666666666")
		measure := history(calm)
		for i, tag := range history(c.router) {
			slot := slotIn(p.slot, i)
			p.tags[slot%keptSlots], p.evidenceOf(slot).queued = tag, i == c.queuedIn
		}
		p.inOffice, p.winners[(p.slot-1)%openSlots].history = p.company, measure
		own := p.Testimony(epoch, false)
		if got := Judge(&own, &measure, Hearing{}); got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", c.name, got, c.want)
		}
	}
}

func TestALinksWordTakesTheMarkOffARivalBehindAQueue(t *testing.T) {
	for voucher, want := range map[string]Verdict{"a": In, "b": Doubt} {
		p, epoch := seen("66666666666666")
		measure, slot := history("aaaaaaaaaaaaaa"), slotIn(p.slot, 6)
		p.tags[slot%keptSlots], p.evidenceOf(slot).queued = history("b")[0]|oneWay, true
		p.winners[(p.slot-1)%openSlots].history = measure
		p.noteVouch(slot, history(voucher)[0])
		if own := p.Testimony(epoch, false); Judge(&own, &measure, Hearing{}) != want {
			t.Errorf("on the word of a link under winner %s, the verdict is not %d", voucher, want)
		}
	}
}
