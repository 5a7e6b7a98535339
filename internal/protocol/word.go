package protocol

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/scope"
)

// knewAll is the Knew of a word after a complete roll call: however many the side has had, those that did not answer are missing.
const knewAll = 1<<28 - 1

// heldWord is an operator's word that the router hands in.
type heldWord struct {
	// given is as on the disk. If no answer dated it, that is by a time which may yet turn out wrong.
	given Word
	// acts is what is handed in. Its date is 0 while that follows mesh time, as the date of the moment at.
	acts Word
	at   Instant
	// timed is set unless a reboot has lost that moment.
	timed bool
	// resumed is set if it was given to an earlier process.
	resumed bool
}

// wordIn is the word that the router holds, if any, as the pass for an epoch is to get it.
func (n *Node) wordIn(e EpochID) Word {
	held := n.label.word
	word, ended := held.acts, n.env.Schedule.Ended(n.env.Clock.At(held.at))
	if held.timed && word.Term != 0 {
		word.Term = max(word.Term, int64(ended))
	}
	if word.Count == 0 || word.Date != 0 {
		return word
	}
	if word.Date = n.dateOf(ended); ended < e {
		word.Date = min(word.Date, n.dateOf(e)-1) // after an unset boot, all ids have one date until the first answer
	}
	return word
}

// settleWord checks the word's date against an answer that has counted the router.
func (n *Node) settleWord(m Memory) {
	held := &n.label.word
	if n.label.accompanied {
		held.acts.Term = 0
	}
	switch word := n.wordIn(EpochID(m.Epoch)); {
	case word.Date < m.Date():
		held.acts.Date = word.Date
	case held.acts.Date > m.Date() && !word.Under(m):
		*held = heldWord{} // a wrong clock has dated it
	}
}

// retireWord drops a word once an answer of a later date is whole. The first router up keeps it for the disks that are still to come, by name only.
func (n *Node) retireWord(whole Memory) {
	switch held := &n.label.word; {
	case whole.Date() <= n.wordIn(EpochID(whole.Epoch)).Date: // that was another word's doing
	case n.env.Clock.At(held.at) >= n.env.Schedule.End(EpochID(whole.Epoch)): // so was this, for all that it can tell
	case held.acts.Term != 0:
		held.acts.Date, held.acts.Since = 1, 0
	default:
		*held = heldWord{}
	}
}

// reviseWord takes a word that was given without any link to be about an earlier result of others. They were running all the while.
func (n *Node) reviseWord(m Memory) {
	if held := &n.label.word.acts; held.Count != 0 && held.Date == 0 && held.Knew == 0 && m.Date() <= n.wordIn(EpochID(m.Epoch)).Date {
		*held = wordAbout(m)
	}
}

func wordAbout(answer Memory) Word {
	return Word{Date: answer.Date(), Count: answer.Count - answer.Unproved, Since: answer.Since, Newcomers: answer.Newcomers + answer.Joining}
}

// WordFor is an operator's word that the routers which the side is missing are gone for good. It changes nothing.
// It is none if the router is in no mesh.
func (n *Node) WordFor(now Instant) Word {
	word, today := wordAbout(n.memory), n.dateOf(n.env.Schedule.Ended(n.env.Clock.At(now)))
	if n.launching() {
		word = n.wordBeforeAnyCount(today - 1)
	} else if n.memory.Epoch != 0 && n.newest(now) == nil {
		word = n.wordBySilence(today-1, n.calledRoll(now))
	}
	if n.label.disk != nil && !n.label.accompanied && (word.Count == 1 || !n.label.heard) {
		word.Term = today
	}
	return word
}

// wordBySilence lets what the router sees stand in for an answer, dated no later than any that may still come.
func (n *Node) wordBySilence(date int64, called scope.Roll) Word {
	m := n.memory
	if n.presence.Count() == 0 { // it has only its own clock, which may be fast
		date = min(date, m.Date()+1)
	}
	if present := called.Present(); n.foundAll(called) {
		return Word{Date: max(date, m.Date()), Count: present, Since: m.Since, Newcomers: present, Knew: knewAll}
	}
	had := int(max(m.Count+m.Joining, m.Usual))
	known := had
	if m.Guessed { // those that were only expected are nobody's contacts
		known = int(m.Count + m.Joining)
	}
	count := uint32(min(max(n.mayBeThere(known, n.silentToAll(called)), int(called.Present())), had))
	word := Word{Date: max(date, m.Date()), Count: count, Since: m.Since, Newcomers: count}
	if count > 1 || n.presence.Count() > 0 {
		word.Knew = uint32(had)
	}
	return word
}

// wordBeforeAnyCount covers the routers that a new mesh expects, or has heard of and lost.
func (n *Node) wordBeforeAnyCount(date int64) Word {
	heard := n.launch.heard.Routers().Fewest
	count := min(uint32(n.mayBeThere(int(heard), n.sampler.Unanswering())), max(heard, 1))
	return Word{Date: date, Count: count, Newcomers: count, Knew: max(n.launch.routers.Fewest, heard, 1)}
}

// widenWord keeps a word from covering routers that a new mesh hears of after it. A later process hears of the same ones again.
func (n *Node) widenWord(routers uint32) {
	if w := &n.label.word.acts; w.Count != 0 && !n.label.word.resumed {
		w.Count = min(w.Count+routers, max(w.Knew, w.Count))
	}
}

// mayBeThere is how many routers a side without an answer can have left, if so many contacts are silent. One that is no contact, as behind NAT, is not known to be missing.
func (n *Node) mayBeThere(had, silent int) int {
	links, live := n.presence.Count(), n.sampler.Count()-silent
	if links == 0 {
		return 1
	}
	if n.orphaned() { // it has had no time to learn who they were
		had = 0
	}
	// A contact from the disk may be behind NAT, and silent though it has booted.
	booted := 0
	if n.label.disk != nil {
		booted = int(n.launch.heard.Routers().Fewest) - n.sampler.FallenSilent()
	}
	return max(1+links, 1+live, had-silent, booted)
}

// AcceptLosses hands a word in until the side is whole. One that has been acted on, or is out of date, does no harm.
func (n *Node) AcceptLosses(now Instant, word Word) {
	n.Tick(now)
	n.label.word = heldWord{given: word, acts: word, at: now, timed: true}
	if n.newest(now) == nil {
		n.label.word.acts.Date = 0
	}
	n.sampler.Settle()
}

// ResumeWord does the same for one that was given to an earlier process. Nothing can correct its date.
func (n *Node) ResumeWord(now Instant, word Word) {
	n.AcceptLosses(now, word)
	if n.memory.Count > 1 && n.memory.Date() > word.Date { // the others had come
		word.Term = 0
	}
	n.label.word.acts, n.label.word.timed, n.label.word.resumed = word, false, true
}

// ResumeWordOfAge is ResumeWord within one boot, whose uptime tells which sizes are older than the word.
func (n *Node) ResumeWordOfAge(now Instant, word Word, age time.Duration) {
	n.ResumeWord(now, word)
	n.label.word.at, n.label.word.timed = now-age, true
}

// Needs reports whether a word must be given again after a restart from a disk that holds some memory.
func (n *Node) Needs(word Word, onDisk Memory) bool {
	return n.label.word.given == word || onDisk.Date() <= word.Date && word.Date < n.memory.Date()
}
