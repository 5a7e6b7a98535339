package envelope

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/recent"
)

// rate is how many unbound datagrams are answered in an epoch. savedEpochs' worth may come at once.
type rate uint16

const (
	savedEpochs = 2
	// perSender covers a joiner's retries, and a long message in fragments. It holds for each process and for each address.
	perSender rate = 24
	// perHost is for all ports of an IPv4 address or an IPv6 /64: many routers behind one NAT, or one outsider.
	perHost rate = 150
	// inAll lets 1,200 routers come back from a power cut at once. The protocol's budget for replies must be well above it.
	inAll rate = 600
	// maxAccounts is as many as inAll can open before the first has been paid off.
	maxAccounts = 3 * 2 * savedEpochs * int(inAll)
)

// An Allowance limits the replies to datagrams that may be recordings, so that these neither
// draw much traffic nor shut out routers whose clocks are wrong. It reads no clock, and the simulator shares it.
type Allowance struct {
	epoch time.Duration
	// paidUntil is when the allowance of all senders together will be full again, and accounts the same for each.
	paidUntil protocol.Instant
	accounts  recent.Map[name, protocol.Instant]
}

// account names a process, an address or a host.
type account struct {
	name name
	rate rate
}

// NewAllowance returns a full Allowance.
func NewAllowance(epoch time.Duration) Allowance {
	return Allowance{epoch: epoch, accounts: recent.New[name, protocol.Instant](savedEpochs*epoch, maxAccounts)}
}

// An outsider can forge the address of a recording but not its sender, and can record many senders but seldom has many hosts.
func accountsOf(from netip.AddrPort, sender protocol.NodeID) [3]account {
	address := addressName(from)
	host := address
	if host[0] = hostKind; from.Addr().Is4() {
		clear(host[1+16:])
	} else {
		clear(host[1+8:])
	}
	return [...]account{{processName(sender), perSender}, {address, perSender}, {host, perHost}}
}

func (a *Allowance) price(r rate) time.Duration { return a.epoch / time.Duration(r) }

// Spend reports whether a datagram may be answered, and charges for it if so. A refusal costs nobody anything.
func (a *Allowance) Spend(now protocol.Instant, from netip.AddrPort, sender protocol.NodeID) bool {
	limit := now + savedEpochs*a.epoch
	total := max(a.paidUntil, now) + a.price(inAll)
	if total > limit {
		return false
	}
	accounts := accountsOf(from, sender)
	var paid [len(accounts)]protocol.Instant
	for i, each := range accounts {
		until, known := a.accounts.Get(now, each.name)
		// The last epoch's worth goes to the processes that have waited longest, so that recordings get no more turns than a joiner.
		reserved := known && each.name[0] == processKind && total > limit-a.epoch+max(now-until, 0)/savedEpochs
		if paid[i] = max(until, now) + a.price(each.rate); paid[i] > limit || reserved {
			return false
		}
	}
	a.paidUntil = total
	for i, each := range accounts {
		a.accounts.Put(now, each.name, paid[i])
	}
	return true
}

// Refund undoes Spend for a datagram that has proved to be no recording.
func (a *Allowance) Refund(now protocol.Instant, from netip.AddrPort, sender protocol.NodeID) {
	a.paidUntil -= a.price(inAll)
	for _, each := range accountsOf(from, sender) {
		if until, _ := a.accounts.Get(now, each.name); until-a.price(each.rate) > now {
			a.accounts.Put(now, each.name, until-a.price(each.rate))
		} else {
			a.accounts.Delete(each.name)
		}
	}
}

// Idle reports whether the Allowance has been full for so long that a new one would do as well.
func (a *Allowance) Idle(now protocol.Instant) bool { return now > a.paidUntil+2*savedEpochs*a.epoch }
