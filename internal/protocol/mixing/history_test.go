package mixing_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// role is a set of routers, named by their place around one mixer.
type role uint16

const (
	ward role = 1 << iota
	executor0
	executor1
	executor2
	executor3
	client   // hands in to the ward, if any router does
	deputy   // the first executor of executor0 that has no other role
	stranger // a mixer with no other role
	others   // all the rest

	// A router may have these besides, unless it is the client.
	partners // has swapped halves with the ward so far
	crowd    // drawn by chance
	doubters // has been sent the client's doubt

	executors = executor0 | executor1 | executor2 | executor3
	anyone    = others<<1 - 1
)

func (r role) String() string {
	if r == anyone {
		return "anyone"
	}
	var names []string
	for i, name := range strings.Fields("ward executor0 executor1 executor2 executor3 client deputy stranger others partners crowd doubters") {
		if r>>i&1 != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "|")
}

// kinds is a set of kinds of message.
type kinds uint64

const everything = kinds(1)<<wire.KindCount - 1

func only(all ...wire.Kind) (set kinds) {
	for _, k := range all {
		set |= 1 << k
	}
	return set
}

func (set kinds) String() string {
	if set == everything {
		return "everything"
	}
	var names []string
	for k := range wire.KindCount {
		if set>>k&1 != 0 {
			names = append(names, k.String())
		}
	}
	return strings.Join(names, "+")
}

// step is the moment at which a router with one of some roles first sends a kind of message. The zero step is the pass's start.
type step struct {
	By      role
	Sends   wire.Kind
	Attempt uint8 // at least
	Plus    time.Duration
}

type action string

const (
	kill  action = "kill"
	pause action = "pause"
	// cut separates Who from all others. The rest apply to what Who sends To.
	cut    action = "cut"
	drop   action = "drop"
	delay  action = "delay"
	repeat action = "repeat"
)

type fault struct {
	At      step
	Do      action
	Who, To role
	Kinds   kinds
	// For is how long the fault lasts, and Hold how late a delayed or repeated packet is.
	For, Hold time.Duration
}

func (f fault) String() string {
	at := "start"
	if f.At.By != 0 {
		at = fmt.Sprintf("%v sends %v (attempt %d)", f.At.By, f.At.Sends, max(f.At.Attempt, 1))
	}
	text := fmt.Sprintf("at %s +%v: %s %v", at, f.At.Plus, f.Do, f.Who)
	if f.To != 0 {
		text += fmt.Sprintf(" -> %v, %v", f.To, f.Kinds)
	}
	if f.Hold != 0 {
		text += fmt.Sprint(" by ", f.Hold)
	}
	if f.Do != kill {
		text += fmt.Sprint(" for ", f.For)
	}
	return text
}

// history is all that decides one run.
type history struct {
	setting
	// WardLeads makes the ward the mixer whose token prevails.
	WardLeads bool
	// Outlier's x is Excess above the others'.
	Outlier role
	Excess  float64
	Faults  []fault
	// Crowd is the share of the routers that have that role.
	Crowd float64
	// Meeting, if set, decides the fate of packets while the ward names its executors.
	Meeting func(ward *router, k packet) (lost bool)
}

func (h history) String() string {
	text := fmt.Sprintf("%+v, ward leads %v, %v is %.0f higher", h.setting, h.WardLeads, h.Outlier, h.Excess)
	if h.Crowd > 0 {
		text += fmt.Sprintf(", a crowd of %.2f", h.Crowd)
	}
	for _, f := range h.Faults {
		text += "\n\t" + f.String()
	}
	return text
}

// play is a history under way.
type play struct {
	*world
	roles   []role // by router
	waiting []fault
	active  []activeFault
	// sent counts the packets of the pass by kind.
	sent [wire.KindCount]int
}

type activeFault struct {
	fault
	until time.Duration
}

// stage runs a history up to the pass's start, and sets its faults.
func stage(h history) *play {
	p := &play{world: newWorld(h.setting)}
	if h.Meeting != nil {
		p.runUntil(end - epoch/7)
		p.cast(h)
		p.meddle = func(k packet) []time.Duration {
			if h.Meeting(p.with(ward)[0], k) {
				return nil
			}
			return []time.Duration{0}
		}
	}
	p.runUntil(passStart - epoch/60)
	p.cast(h)
	for _, r := range p.with(cmp.Or(h.Outlier, ward))[:1] {
		r.x += h.Excess
		r.call(func() { r.node.SetRecord(p.now, r.record()) })
	}
	for _, f := range h.Faults {
		if f.At.By == 0 {
			p.after(passStart-time.Millisecond*50-p.now+f.At.Plus, func() { p.begin(f) })
		} else {
			p.waiting = append(p.waiting, f)
		}
	}
	if p.meddle == nil {
		p.meddle = p.fate
	}
	p.after(passStart-p.now, func() { p.meddle = p.fate })
	return p
}

func (p *play) cast(h history) {
	p.roles = slices.Repeat([]role{others}, len(p.routers))
	give := func(role role, candidates ...*router) {
		if i := slices.IndexFunc(candidates, func(r *router) bool { return p.roles[r.index] == others }); i >= 0 {
			p.roles[candidates[i].index] = role
		}
	}
	executorsOf := func(r *router) (all []*router) {
		if r.mixer() != nil {
			for _, addr := range r.mixer().Executors() {
				all = append(all, p.routerAt(addr.AddrPort()))
			}
		}
		return all
	}
	mixers := slices.DeleteFunc(slices.Clone(p.routers), func(r *router) bool { return r.mixer() == nil })
	slices.SortFunc(mixers, func(a, b *router) int { return cmp.Compare(a.mixer().Rank(), b.mixer().Rank()) })
	if !h.WardLeads {
		slices.Reverse(mixers)
	}
	// A ward without routers sends no receipt, which many faults wait for.
	if i := slices.IndexFunc(mixers, func(r *router) bool { return r.mixer().Clients() > 0 }); i > 0 && !h.WardLeads && h.Meeting == nil {
		mixers[0], mixers[i] = mixers[i], mixers[0]
	}
	give(ward, mixers[0])
	for place, r := range executorsOf(mixers[0]) {
		give(executor0<<place, r)
	}
	reserved := slices.Collect(mixers[0].mixer().Reserved)
	give(client, slices.DeleteFunc(slices.Clone(p.routers), func(r *router) bool { return !slices.Contains(reserved, r.id()) })...)
	give(deputy, executorsOf(p.with(executor0)[0])...)
	give(stranger, mixers...)
	lots := rand.New(rand.NewPCG(h.Seed, 4))
	for _, r := range p.routers {
		if lots.Float64() < h.Crowd {
			p.tag(r, crowd)
		}
	}
}

func (p *play) tag(r *router, as role) {
	if p.roles[r.index]&client == 0 {
		p.roles[r.index] |= as
	}
}

// tagReceiver gives the roles that follow from getting a packet.
func (p *play) tagReceiver(k packet) {
	if p.roles[k.from.index]&(ward|client) == 0 && k.kind() != wire.KindDoubt {
		return
	}
	var swap *wire.Swap
	switch m := wire.Decode(k.payload).(type) {
	case *wire.Offer:
		swap = &m.Swap
	case *wire.Accept:
		swap = &m.Swap
	case *wire.Doubt:
		p.tag(k.to, doubters)
	}
	if swap != nil && !swap.Empty && p.roles[k.from.index]&ward != 0 {
		p.tag(k.to, partners)
	}
}

// with lists the routers that have one of some roles, or else the ward.
func (p *play) with(roles role) []*router {
	if all := p.having(roles); len(all) > 0 {
		return all
	}
	return p.having(ward)
}

func (p *play) having(roles role) []*router {
	return slices.DeleteFunc(slices.Clone(p.routers), func(r *router) bool { return p.roles[r.index]&roles == 0 })
}

func (p *play) begin(f fault) {
	switch f.Do {
	case kill, pause:
		for _, r := range p.having(f.Who) {
			if f.Do == kill {
				r.kill()
			} else {
				r.pause(f.For)
			}
		}
		return
	case cut:
		lesser := p.having(f.Who)
		if 2*len(lesser) > len(p.routers) {
			lesser = slices.DeleteFunc(slices.Clone(p.routers), func(r *router) bool { return p.roles[r.index]&f.Who != 0 })
		}
		for _, r := range lesser {
			r.blur()
			r.apart = r.apart || p.now <= end+epoch/30
		}
	default:
		// A router most of whose packets go astray is in a blur too.
		for _, pair := range [][2]role{{f.Who, f.To}, {f.To, f.Who}} {
			if f.Kinds == everything && f.Do != repeat && pair[1]&others != 0 && pair[0]&others == 0 {
				for _, r := range p.having(pair[0]) {
					r.blur()
				}
			}
		}
	}
	p.active = append(p.active, activeFault{f, p.now + f.For})
}

// fate applies the faults under way to a packet, and starts those that wait for it. The sender's present call still completes.
func (p *play) fate(k packet) []time.Duration {
	from, to, holds := p.roles[k.from.index], p.roles[k.to.index], []time.Duration{0}
	p.sent[k.kind()]++
	p.tagReceiver(k)
	p.waiting = slices.DeleteFunc(p.waiting, func(f fault) bool {
		due := f.At.By&from != 0 && f.At.Sends == k.kind() && attemptOf(k) >= f.At.Attempt
		if due {
			p.after(f.At.Plus, func() { p.begin(f) })
		}
		return due
	})
	for _, f := range p.active {
		switch {
		case p.now >= f.until:
		case f.Do == cut && (f.Who&from == 0) != (f.Who&to == 0):
			return nil
		case f.Who&from == 0 || f.To&to == 0 || f.Kinds>>k.kind()&1 == 0:
		case f.Do == drop:
			return nil
		case f.Do == delay:
			holds[0] = f.Hold
		case f.Do == repeat:
			holds = append(holds, f.Hold)
		}
	}
	return holds
}

func attemptOf(k packet) uint8 {
	if m, ok := wire.Decode(k.payload).(wire.AmongMixers); ok {
		return m.Header().Attempt
	}
	return 1
}
