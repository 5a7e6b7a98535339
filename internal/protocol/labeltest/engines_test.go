package labeltest

import (
	"flag"
	"time"

	"tidepool.example/tidepool/internal/engine"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

var (
	onlyEngine = flag.String("engine", "", "play the histories only on this engine")
	seeds      = flag.Uint64("seeds", 2, "play each history under so many seeds")
)

// implementation is an engine, and the little that the histories know of its packets.
type implementation struct {
	name  string
	step  time.Duration
	start func(protocol.Config, *router) protocol.Engine
	// presence has the packets that only show a router to be there, beside the clock's. result has those that only bear an answer.
	presence, result func(wire.Kind) bool
	// greets has those by which a process may tell that it has started.
	greets func(payload []byte) bool
}

var engines = []*implementation{seats, mixers}

var seats = &implementation{
	name:     "seats",
	step:     mesh.Seats.DefaultStep(epoch),
	start:    func(cfg protocol.Config, r *router) protocol.Engine { return engine.New(cfg, r, r.now) },
	presence: func(wire.Kind) bool { return false },
	result:   func(wire.Kind) bool { return false },
	greets:   func([]byte) bool { return true },
}

// allButPresence has the packets whose loss makes a side refuse, though its routers hear each other.
func (w *world) allButPresence(kind wire.Kind) bool {
	return !w.engine.presence(kind) && kind != wire.KindProbe && kind != wire.KindWelcome
}
