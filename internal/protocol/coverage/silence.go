// Package coverage says how many unanswered asks prove that a router need not be counted.
package coverage

// SureAsks are proof. Asks to running routers go unanswered because of a cut, which is a blur at any length, or because of loss.
// The worst line that is in no blur completes one round trip in six. It loses SureAsks in a row once in a million times,
// and as seldom that many and asksPerReply more for each reply among them. See journal/firm-silence.md.
const SureAsks, asksPerReply = 80, 17

// Asks are the requests of some span of time, and how many of them had a prompt reply.
type Asks struct{ Sent, Replied int }

// Weight is what they add to the proof of a silence, which takes SureAsks.
func (a Asks) Weight() int { return a.Sent - (1+asksPerReply)*a.Replied }

// Silence is the weight of the heaviest run of consecutive spans that includes the one at an index.
func Silence(spans []Asks, at int) int {
	var before, after, sum int
	for i := at - 1; i >= 0; i-- {
		sum += spans[i].Weight()
		before = max(before, sum)
	}
	sum = 0
	for _, a := range spans[at+1:] {
		sum += a.Weight()
		after = max(after, sum)
	}
	return before + spans[at].Weight() + after
}
