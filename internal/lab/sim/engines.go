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
	// subvert wraps a member in a saboteur, which can do the sabotages to its packets.
	subvert   func(*member) subverted
	sabotages []Sabotage
	// labelsApart is set if two results of one candidate may have different labels.
	labelsApart bool
}

// dialect is how the simulator reads an engine's payloads. Each begins with its kind, and holds an IPv4 address as four plain bytes.
type dialect struct {
	kinds []string
	// isAsk reports whether any router that gets a payload replies at once.
	isAsk func(payload []byte) bool
	// isHeldReply, if set, reports whether a payload is a reply even if its request was handled a while ago.
	isHeldReply func(payload []byte) bool
	// fragments is set if an address may lie across two wire.Fragments.
	fragments bool
}

var mixers = driver{
	start: func(cfg protocol.Config, host protocol.Host, now time.Duration) protocol.Engine {
		return protocol.New(cfg, host, now)
	},
	dialect:   dialect{kinds: mixersKinds(), isAsk: func(payload []byte) bool { return wire.Kind(payload[0]) == wire.KindProbe }, fragments: true},
	subvert:   newSaboteur,
	sabotages: []Sabotage{SabotageLedger, SabotageCopy, SabotageRollCall, SabotageSketch},
}

var seats = driver{
	start: func(cfg protocol.Config, host protocol.Host, now time.Duration) protocol.Engine {
		return engine.New(cfg, host, now)
	},
	dialect:     dialect{kinds: seatswire.KindNames(), isAsk: seatswire.IsAsk, isHeldReply: isAck},
	subvert:     newSeatSaboteur,
	sabotages:   []Sabotage{SabotageRows, SabotageHalf, SabotageDoubts, SabotageEarlyAck, SabotageLostSeat, SabotageTwice, SabotageShape, SabotageEvidence},
	labelsApart: true,
}

// isAck looks into what a third router delivers too. A keeper holds its acknowledgement until another has the entry.
func isAck(payload []byte) bool {
	if seatswire.Kind(payload[0]) != seatswire.KindCarry {
		return seatswire.Kind(payload[0]) == seatswire.KindAck
	}
	message, _ := seatswire.Decode(payload, 0)
	carry, ok := message.(*seatswire.Carry)
	return ok && len(carry.Ahead) == 0 && len(carry.Cargo) > 0 && isAck(carry.Cargo)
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
