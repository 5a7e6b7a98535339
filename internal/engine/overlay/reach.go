package overlay

import (
	"encoding/binary"
	"math/bits"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

// natMemory is longer than a NAT lets replies in: Linux keeps a UDP stream for 120 s.
const natMemory = 130 * time.Second

// Each request brings two knocks, so all of vainKnocks come from dialled routers less than once in 250.
const vainKnocks = 4

// Among fewIPs, all are dialled at once, and only a new port can show that a gateway is open.
const fewIPs = 3

// Reach finds out whether strangers can dial the router: one has, if a packet comes from an address that the router has not sent to.
type Reach struct {
	env *env.Env
	// open is set once one has. A caller from its own network only counts while the router knows no other.
	open, public bool
	// own is the public IP from which it is seen to send, and witness that of the caller who has last set one of those.
	own, witness [16]byte
	// dialled has a bit for each address that has been sent to, since rotatedAt and in the natMemory before. A shared bit only delays the proof.
	dialled   [2][8]uint64
	rotatedAt time.Duration
	// ips has a bit for each public IP that has ever been sent to.
	ips uint64
	// Until waryUntil its NAT may still let in those that an earlier process has dialled.
	waryUntil time.Duration
	// vain counts the knocks that the router has asked for while most routers were strangers to it.
	vain int
}

// Open reports whether strangers can dial the router.
func (r *Reach) Open() bool { return r.open }

// Shut reports whether strangers have tried in vain. A router that has lately dialled most of its mesh is neither open nor shut.
func (r *Reach) Shut() bool { return !r.open && r.vain >= vainKnocks }

// Restarted says that an earlier process has been in the mesh, and was not open.
func (r *Reach) Restarted() { r.waryUntil = r.env.Now + natMemory }

// NoteKnock counts a request to be dialled, in a ring of some size.
func (r *Reach) NoteKnock(routers uint32) {
	dialled := 0
	for i := range r.dialled[0] {
		dialled += bits.OnesCount64(r.dialled[0][i] | r.dialled[1][i])
	}
	if dialled -= bits.OnesCount64(r.ips); 2*dialled < min(int(routers), 64*len(r.dialled[0])) {
		r.vain++
	}
}

func (r *Reach) bitOf(a wire.Address) (word int, bit uint64) {
	if r.env.Since(r.rotatedAt) > natMemory {
		r.dialled, r.rotatedAt = [2][8]uint64{1: r.dialled[0]}, r.env.Now
	}
	h := wire.Hash(binary.BigEndian.Uint64(a.IP[:8]), binary.BigEndian.Uint64(a.IP[8:]), uint64(a.Port), uint64(r.env.ID))
	return int(h >> 61), 1 << (h & 63)
}

func (r *Reach) noteDialled(to wire.Address) {
	if !r.open || !r.public {
		word, bit := r.bitOf(to)
		if r.dialled[0][word] |= bit; !r.isNear(to) {
			word, bit = r.bitOf(wire.Address{IP: to.IP})
			r.dialled[0][word], r.ips = r.dialled[0][word]|bit, r.ips|bit
		}
	}
}

func (r *Reach) noteCaller(from wire.Address) {
	if r.open && r.public {
		return
	}
	private := r.isNear(from)
	if !private && !r.public {
		r.open, r.public, r.witness = false, true, from.IP
	}
	if !private && bits.OnesCount64(r.ips) > fewIPs { // many a NAT lets in any port of an IP that has been dialled
		from.Port = 0
	}
	word, bit := r.bitOf(from)
	if stranger := (r.dialled[0][word]|r.dialled[1][word])&bit == 0; stranger && private != r.public && (private || r.env.Now >= r.waryUntil) {
		r.open, r.witness = true, from.IP
	}
}

// noteSeen takes the router's address as another sees it. A gateway may hand a neighbor's packets back in from that IP, and they prove nothing.
func (r *Reach) noteSeen(as wire.Address) {
	if !as.Valid() || isPrivate(as) || as.IP == r.own {
		return
	}
	if r.own = as.IP; r.witness == r.own {
		r.public = false // so the next caller from elsewhere undoes the proof
	}
}

func (r *Reach) isNear(a wire.Address) bool { return isPrivate(a) || a.IP == r.own }

func isPrivate(a wire.Address) bool {
	ip := a.AddrPort().Addr()
	return ip.IsPrivate() || ip.IsLoopback() || ip.IsLinkLocalUnicast()
}
