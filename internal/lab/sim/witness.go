package sim

// holding is one mixer's word on the processes whose records a result holds.
type holding struct {
	epoch     int64
	side      string
	processes []uint64
}

// birth ties a process's id to its node.
type birth struct {
	process uint64
	node    int32
}

// Hold reports that the answers with an epoch's id and a side's hold the records of some processes, by their Boot.ID.
// The slice must not be changed afterwards.
func (h *Host) Hold(epoch int64, side string, processes []uint64) {
	h.shard.holdings = append(h.shard.holdings, holding{epoch, side, processes})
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
			w.history.NoteHeld(held.epoch, held.side, nodes)
		}
		s.holdings = nil
	}
}
