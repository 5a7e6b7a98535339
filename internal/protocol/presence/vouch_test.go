package presence

import "testing"

func TestAHubAwaitsEachOfHundredsOfLinks(t *testing.T) {
	p := &Presence{slot: 5, links: make([]link, 300)}
	for i := range p.links {
		p.links[i].heard = 2
	}
	if p.awaitVouchers(); int(p.evidenceOf(p.slot).unvouched) != len(p.links) {
		t.Errorf("it awaits %d", p.evidenceOf(p.slot).unvouched)
	}
}
