package sim

// holding is one mixer's word on the processes whose records a result holds.
type holding struct {
	epoch     int64
	side      string
	processes []uint64
	// covered is set if they are only those that its bound answers for.
	covered bool
}

// sealing is a node's word that a result has a finite bound.
type sealing struct {
	epoch int64
	side  string
}

// birth ties a process's id to its node.
type birth struct {
	process uint64
	node    int32
}

// Hold reports that the answers with an epoch's id and a side's hold the records of some processes, by their Boot.ID.
// The slice must not be changed afterwards.
func (h *Host) Hold(epoch int64, side string, processes []uint64) {
	h.shard.holdings = append(h.shard.holdings, holding{epoch, side, processes, false})
}

// Cover is Hold for the processes that the result's bound answers for.
func (h *Host) Cover(epoch int64, side string, processes []uint64) {
	h.shard.holdings = append(h.shard.holdings, holding{epoch, side, processes, true})
}

// Seal reports that the process has put a finite bound on a result.
func (h *Host) Seal(epoch int64, side string) {
	h.shard.sealings = append(h.shard.sealings, sealing{epoch, side})
}

// noteHoldings passes on to the checker what the shards have gathered since they last stood still.
func (w *world) noteHoldings() {
	for _, s := range w.shards {
		for _, b := range s.births {
			w.nodeOf[b.process] = b.node
		}
		s.births = nil
	}
	var nodes []int
	for _, s := range w.shards {
		for _, held := range s.holdings {
			nodes = nodes[:0]
			for _, process := range held.processes {
				if node, known := w.nodeOf[process]; known {
					nodes = append(nodes, int(node))
				}
			}
			if held.covered {
				w.history.NoteCovered(held.epoch, held.side, nodes)
			} else {
				w.history.NoteHeld(held.epoch, held.side, nodes)
			}
		}
		for _, sealed := range s.sealings {
			w.history.NoteSealed(sealed.epoch, sealed.side)
		}
		s.holdings, s.sealings = nil, nil
	}
}
