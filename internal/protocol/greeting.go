package protocol

import "time"

const (
	// greetEpochs pass between two greetings of a node that keeps moving.
	greetEpochs = 2
	// fewMembers is the size up to which a node asks each member to confirm its new address.
	// A larger mesh is not expected to lose all its older members before the next pass.
	fewMembers = 96
)

// greet makes a new member of a small mesh known to all the others, and again if it moves.
func (n *Node) greet() {
	// A roster from a disk or a briefing shows that the mesh is small to a node that may never get a result.
	small := n.small() || n.listing.roster != nil && n.tenure == tenureNone
	if n.greeted || !small || n.walk.steps > 3 || n.now < n.nextGreeting {
		return
	}
	n.greeted, n.nextGreeting = true, n.now+greetEpochs*time.Duration(n.schedule)
	for _, k := range n.contacts {
		n.knock(k.addr, knockToGreet)
	}
}

// introduction is a greeting that wants an answer, from a node that the roster does not list yet.
type introduction struct {
	watch   watch
	running bool
	next    Instant // when another may begin
}

func (n *Node) introduce() {
	l := &n.listing
	if len(l.roster.members) <= fewMembers && !l.roster.lists(n.name()) && n.now >= l.introduction.next {
		// Joiners of the same moment are no members yet, so they get a slot in which to hear of each other.
		l.introduction = introduction{
			watch: watch{due: n.born + n.schedule.part(8)}, running: true, next: n.now + greetEpochs*time.Duration(n.schedule),
		}
	}
}

func (n *Node) stepIntroduction() {
	l := &n.listing
	if !l.introduction.running {
		return
	}
	verdict := n.poll(&l.introduction.watch, pushPatience)
	if verdict == waiting {
		return
	}
	l.introduction.running = false
	if verdict == silent {
		return
	}
	l.introduction.running = n.knockOnStrangers(func(name) bool { return true })
}

// owesPage reports whether a member of a few stays a stranger until it has told the node whom it knows. Whoever
// joins through that member later finds the node on its page, so of any two joiners one knows the other.
func (l *listing) owesPage(member address) bool {
	return len(l.strangers) > 0 && len(l.roster.members) <= fewMembers && includes(l.strangers, nameOf(member))
}

// meetThrough takes a member's reply to the node's address, and greets those on a page that it owed who are news.
func (n *Node) meetThrough(member address, page []contact) {
	if n.listing.owesPage(member) {
		if len(page) == 0 {
			return
		}
		for _, k := range page {
			if _, known := n.contacts.find(k.addr); !known && k.addr != n.listing.addr {
				n.learn(k)
				n.knock(k.addr, knockToGreet)
			}
		}
	}
	n.listing.acquaint(member)
}

// knockOnStrangers asks the chosen strangers among the contacts to confirm the node's address, and reports whether there are any.
func (n *Node) knockOnStrangers(chosen func(name) bool) (knocked bool) {
	for _, k := range n.contacts {
		if who := nameOf(k.addr); includes(n.listing.strangers, who) && chosen(who) {
			knocked = true
			n.knock(k.addr, knockForTime) // the shortest that is answered
		}
	}
	return knocked
}

// askStrangers knocks on the attending members that may not know the node's address, where a pass is not proof enough.
func (n *Node) askStrangers() {
	l := &n.listing
	if len(l.strangers) == 0 || !l.roster.few() {
		return
	}
	n.knockOnStrangers(func(who name) bool {
		i, listed := l.roster.find(who)
		return listed && isAttending(&l.roster.members[i])
	})
}
