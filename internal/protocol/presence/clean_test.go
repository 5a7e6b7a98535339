package presence

import "testing"

func TestALittleLossCostsATurnOnlyAmongCleanLinks(t *testing.T) {
	for _, c := range []struct {
		own   float32
		links []uint8
		mixes bool
	}{
		{0, []uint8{0, 0, 0, 0}, true},
		{0.02, []uint8{0, 0, 9, 15}, true},
		{0.02, []uint8{0, 0, 0, 15}, false},
		{0.06, []uint8{0, 0, 9, 15}, false},
	} {
		p := Presence{line: line{loss: c.own}}
		for _, loss := range c.links {
			p.links = append(p.links, link{loss: loss})
		}
		if p.CleanEnough() != c.mixes {
			t.Errorf("%+v: it is the opposite", c)
		}
	}
}

func TestARouterBehindItsOwnQueueLearnsWhetherItLosesPacketsToo(t *testing.T) {
	for name, c := range map[string]struct {
		link  link
		lossy bool
	}{
		"late beats":     {link{heard: 3, clean: true, asks: 2}, false},
		"lost beats":     {link{heard: 3, asks: 2}, true},
		"a shared queue": {link{heard: 3, asks: 2, slow: true}, false},
	} {
		p, _ := seen("66666666666666")
		c.link.dialable = true
		p.links, p.swamped = []link{c.link, c.link}, 1
		for range lossSlots / 8 {
			p.reviewLoss()
		}
		if p.Weak() != c.lossy {
			t.Errorf("%s: the loss is %v", name, p.line.loss)
		}
	}
}
