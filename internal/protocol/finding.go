package protocol

import "math"

// finding is what a pass finds out about its side.
type finding struct {
	standing standing
	roster   *roster // nil in a large mesh
	// members were there before the epoch began and are now; left have gone lately.
	members, left float64
	// faulted says that more than churn has been at work, so those who have left may be cut off.
	faulted bool
	// healing is set for two passes after a label, whose epochs may lack those who have come back.
	healing bool
	// Then prompt says that the label was on within the last epoch. Any few may be those whom it was for, should the mesh have grown.
	prompt bool
}

// judge goes by the names if the mesh has a roster, and by the stakes otherwise.
func (k *census) judge(e EpochID, s schedule) finding {
	f := finding{standing: k.settle(e, s), members: float64(k.present) - float64(k.newcomers)}
	f.left = math.Ceil(f.standing.lately)
	k.temper(&f.standing)
	before := &k.before
	f.healing = !k.forgive && (before.partition() || before.Since == e-1 || before.Since != 0 && before.epoch == e-1)
	f.prompt = before.partition() && before.epoch >= e-2 || before.epoch == e-1 && before.Since == e-1
	if k.called() {
		k.callRoll(&f, e, s)
	}
	if !f.standing.partition() && before.partition() {
		f.standing.Since = e
		if before.epoch != 0 {
			f.standing.Since = min(before.epoch+1, e)
		}
	}
	return f
}

// callRoll overrules the stakes by the roster, unless it knows less of the side than they do.
func (k *census) callRoll(f *finding, e EpochID, s schedule) {
	call, cut := *k.call, f.standing.partition()
	// The mesh may have outgrown it, and a side that had none cannot say who has left it.
	if r := call.roster; r != nil && (r.epoch+staleRoster < min(k.before.epoch, e) || call.unlisted && !cut) {
		call.roster = nil
	}
	outgrown := k.present > smallMesh
	if outgrown && !call.knows(float64(k.present)/(2*maxDilution)) {
		return
	}
	r, lack := call.settle(e, s, k.forgive)
	// The stakes remember losses from before a mesh shrank into a roster.
	older := e-r.born <= lossPasses+1 && k.before.lately > 0 && k.present > smallMesh/2
	switch {
	case lack.notable() && !cut:
		f.standing = standing{Standing: Standing{Share: max(1-lack.share, 1/(lack.nodes+1)), Since: e}}
	case lack.notable(), older && !cut: // the stakes go on, in case the side outgrows its roster
	case cut && (older || !call.knows(f.members/(2*maxDilution))):
		return // only a whole mesh can begin a roster; a few routers may have taken themselves for one
	default:
		f.standing = standing{Standing: Standing{Share: 1}, lately: lack.nodes, writtenOff: uint32(lack.nodes)}
	}
	f.standing.divide(e, k.present)
	f.roster, f.members = r, max(f.members, r.veterans(call.reported))+r.veterans(call.onlySighted)
	f.faulted = k.severed || r.struck()
	f.left = r.left(f.faulted || k.before.partition() && k.before.epoch == e-1 && !k.forgive)
	if outgrown && k.atRest(f, e) {
		f.roster = nil
	}
}

// lacking reports whether an answer that covers only so many nodes must be
// labelled although the side is whole: because members that are present now
// were cut off or down for part of its epoch, or because those that left lately may be cut off.
func (f *finding) lacking(covered uint64) bool {
	absent := max(f.members-float64(covered), 0)
	return (absent > 0 || f.faulted) && notable(absent+f.left, f.members+f.left, float64(covered)) ||
		absent > 0 && f.healing && (absent >= churnShare*f.members || f.prompt && absent >= cutNodes)
}
