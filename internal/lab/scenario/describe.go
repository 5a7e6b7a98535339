package scenario

import "fmt"

var actionNames = [...]string{
	Start: "start", Crash: "crash", Leave: "leave", Pause: "pause", Resume: "resume", SetRecord: "set the record of",
	SaveImage: "copy the disk of", BeginCut: "begin", EndCut: "end", BeginCondition: "begin", EndCondition: "end",
	Starve: "starve", ChangeAddress: "change the address of", StepClock: "step the clock of",
	SpeedClock: "speed the clock of", UnsetClock: "unset the clock of", SetClock: "set the clock of", Aimed: "aim",
	Revise: "submit a revision to", AcceptLosses: "accept the losses at",
}

// maxListed is how many nodes' sides a description spells out.
const maxListed = 64

// Describe puts a step in words, for traces and errors.
func (p *Plan) Describe(s Step) string {
	name := actionNames[s.Do]
	switch s.Do {
	case BeginCut, EndCut:
		sides := p.Cuts[s.Index].Side
		return fmt.Sprintf("%s cut %d, sides from node 0: %v", name, s.Index, sides[:min(len(sides), maxListed)])
	case BeginCondition, EndCondition:
		return fmt.Sprintf("%s %s %v", name, p.Conditions[s.Index].Kind, p.Conditions[s.Index].Share)
	case Aimed:
		return fmt.Sprintf("%s %s at %s", name, p.File.Events[s.Index].Do, p.File.Events[s.Index].Nodes.aim)
	case Start:
		return fmt.Sprintf("%s node %d with %s", name, s.Node, [...]string{"its disk", "an empty disk", "a copied disk"}[s.Disk])
	default:
		return fmt.Sprintf("%s node %d", name, s.Node)
	}
}
