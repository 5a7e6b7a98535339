package sim

import (
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine"
	seatswire "tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// driver is all that the simulator knows of one engine, beyond protocol.Engine.
type driver struct {
	start func(cfg protocol.Config, host protocol.Host, now time.Duration) protocol.Engine
	dialect
	// sabotages are those that a saboteur can do to its packets.
	sabotages []Sabotage
	// labelsApart is set if two results of one candidate may have different labels.
	labelsApart bool
}

// dialect is how the simulator reads an engine's payloads. Each begins with its kind, and holds an IPv4 address as four plain bytes.
type dialect struct {
	kinds []string
	// isAsk reports whether any router that gets a payload replies at once.
	isAsk func(payload []byte) bool
	// fragments is set if an address may lie across two wire.Fragments.
	fragments bool
}

var mixers = driver{
	start: func(cfg protocol.Config, host protocol.Host, now time.Duration) protocol.Engine {
		return protocol.New(cfg, host, now)
	},
	dialect:   dialect{kinds: mixersKinds(), isAsk: func(payload []byte) bool { return wire.Kind(payload[0]) == wire.KindProbe }, fragments: true},
	sabotages: []Sabotage{SabotageLedger, SabotageCopy, SabotageRollCall, SabotageSketch},
}

var seats = driver{
	start: func(cfg protocol.Config, host protocol.Host, now time.Duration) protocol.Engine {
		return engine.New(cfg, host, now)
	},
	dialect:     dialect{kinds: seatswire.KindNames(), isAsk: seatswire.IsAsk},
	labelsApart: true,
}

func mixersKinds() (names []string) {
	for kind := range wire.KindCount {
		names = append(names, kind.String())
	}
	return names
}

func driverOf(name mesh.Engine, sabotage Sabotage) (*driver, error) {
	d := &mixers
	if name == mesh.Seats {
		d = &seats
	}
	if sabotage != NoSabotage && !slices.Contains(d.sabotages, sabotage) {
		return nil, fmt.Errorf("this engine has no %s to sabotage, only %v", sabotage, d.sabotages)
	}
	return d, nil
}

// dialectOf takes a baseline's packets for those of the default engine. They hold no addresses, and their senders make no asks.
func dialectOf(p Protocol) dialect {
	if s, ok := p.(*shipped); ok {
		return s.dialect
	}
	return mixers.dialect
}
