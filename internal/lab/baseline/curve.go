package baseline

import (
	"context"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/protocol"
)

// Curve is how one method converges in one epoch without churn or faults.
type Curve struct {
	Method string  `json:"method"`
	Nodes  int     `json:"nodes"`
	Loss   float64 `json:"loss"`
	// Rounds[r] is the state after r rounds.
	Rounds []Round `json:"rounds"`
	// BytesPerRound is what the mean node sends, headers and encryption included.
	BytesPerRound float64 `json:"sent_bytes_per_round"`
}

// Round holds the worst node's relative errors, and how many nodes miss a tolerance.
type Round struct {
	Count    float64 `json:"count"`
	Mean     float64 `json:"mean"`
	Fraction float64 `json:"fraction"`
	NodesOff int     `json:"nodes_off"`
}

// Needs is the number of rounds from which on at most a share of the nodes misses a tolerance on the
// count, a mean or a fraction. ok is false if the method never gets there.
func (c Curve) Needs(shareOff float64) (rounds int, ok bool) {
	rounds = len(c.Rounds)
	for rounds > 0 && float64(c.Rounds[rounds-1].NodesOff) <= shareOff*float64(c.Nodes) {
		rounds--
	}
	return rounds, rounds < len(c.Rounds)
}

// Converge follows the method round by round, on a scenario's records and network.
func (m Method) Converge(ctx context.Context, f scenario.File, options sim.Options) (Curve, error) {
	// Rounds of a second are long enough that two seldom overlap, which flatters push-pull.
	epoch := 2 * time.Duration(m.Rounds) * time.Second
	f.Epochs, f.Churn, f.Events, f.CalmAfter = 1, scenario.Churn{}, nil, 0
	plan, err := scenario.Expand(f, epoch)
	if err != nil {
		return Curve{}, err
	}
	g := m.gossip(plan)
	g.watch = &watch{
		epoch: protocol.EpochID(sim.Origin(epoch).Add(epoch).UnixNano() / int64(epoch/2)),
		table: g.table, truth: make([]float64, g.table.Cells()), rounds: make([]Round, m.Rounds),
	}
	for _, record := range plan.Records {
		g.table.Add(g.watch.truth, record)
	}
	report, err := sim.Run(ctx, plan, g, options)
	sent := report.SentBytesPerSecondMean * plan.Length().Seconds()
	return Curve{m.Name, f.Nodes, f.Network.Loss, g.watch.rounds, sent / float64(m.Rounds)}, err
}

// watch compares every node's estimate with the truth.
type watch struct {
	epoch protocol.EpochID
	table Table
	truth []float64

	mu     sync.Mutex
	rounds []Round
}

func (w *watch) note(round int, parts []mass) {
	var buffer [512]float64 // holds the reference mesh, which saves an allocation a round
	vector, _ := totals(buffer[:0], parts)
	e := w.table.miss(vector, w.truth)

	w.mu.Lock()
	defer w.mu.Unlock()
	r := &w.rounds[round]
	r.Count, r.Mean, r.Fraction = max(r.Count, e.Count), max(r.Mean, e.Mean), max(r.Fraction, e.Fraction)
	if e.Count > check.CountTolerance || max(e.Mean, e.Fraction) > check.MeanTolerance {
		r.NodesOff++
	}
}
