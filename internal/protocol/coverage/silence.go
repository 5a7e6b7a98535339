// Package coverage says how many unanswered asks prove that a router need not be counted.
package coverage

import "math"

// SureAsks are proof for one line. Asks to running routers go unanswered because of a cut, which is a blur at any length, or because of loss.
// The worst line that is in no blur completes one round trip in six. It loses SureAsks in a row once in a million times,
// and as seldom that many and asksPerReply more for each reply among them. See journal/firm-silence.md.
const SureAsks, asksPerReply = 80, 17

// ProofAmong is how many asks are proof on a side of some size. The odds are for the whole mesh, and any router may have such a line.
// Each further ask takes a sixth off them.
func ProofAmong(routers int) int {
	return SureAsks + int(math.Ceil(math.Log(float64(max(routers, 1)))/math.Log(6.0/5)))
}

// AimedAsks reach each of the last routers that have answered before, and all of a proof must go to those. Those of a search may all go to the dead, or to routers behind NAT.
const AimedAsks = 24

// Asks are the requests of some span of time, how many of them went to routers that had answered before, and how many had a prompt reply.
type Asks struct{ Sent, Aimed, Replied int }

// Weight is what they add to the proof of a silence.
func (a Asks) Weight() int { return a.Sent - (1+asksPerReply)*a.Replied }

// Lacking is how many more would make them proof among so many routers, if those were aimed and in vain.
func (a Asks) Lacking(routers int) int { return max(ProofAmong(routers)-min(a.Weight(), a.Aimed), 0) }

// OfShare is what they prove if only some of those to whom they went could have answered.
func (a Asks) OfShare(some, of int) Asks {
	return Asks{a.Sent * some / of, a.Aimed * some / of, a.Replied}
}

func (a Asks) plus(b Asks) Asks {
	return Asks{a.Sent + b.Sent, a.Aimed + b.Aimed, a.Replied + b.Replied}
}

// Silence is the heaviest run of consecutive spans that includes the one at an index.
func Silence(spans []Asks, at int) Asks {
	heaviest := spans[at]
	for _, step := range [...]int{-1, 1} {
		run := heaviest
		for i := at + step; 0 <= i && i < len(spans); i += step {
			if run = run.plus(spans[i]); run.Weight() > heaviest.Weight() {
				heaviest = run
			}
		}
	}
	return heaviest
}
