package sim

import "slices"

// sizeStep is the room by which one class of packet differs from the next.
const sizeStep = 128

// packetPool recycles a shard's packets by the size of their payload.
type packetPool struct {
	free [maxPayload/sizeStep + 1][]*packet
	// limit is the most that one class keeps. Packets are made by the sender's shard and recycled by the
	// receiver's, so without it a shard that gets more than it sends would hoard them all through the run.
	limit int
	// idle is the fewest that each class has held since the last trim.
	idle [maxPayload/sizeStep + 1]int
}

func sizeClass(size int) int { return (size - 1) / sizeStep }

func (pool *packetPool) copyOf(original *packet) *packet {
	class := sizeClass(len(original.payload))
	var p *packet
	if free := pool.free[class]; len(free) > 0 {
		p, pool.free[class] = free[len(free)-1], free[:len(free)-1]
		pool.idle[class] = min(pool.idle[class], len(free)-1)
	} else {
		p = &packet{payload: make([]byte, 0, (class+1)*sizeStep)}
	}
	buffer := p.payload[:0]
	*p = *original
	buffer = append(buffer, original.payload...)
	p.payload = buffer
	return p
}

func (pool *packetPool) recycle(p *packet) {
	if free := &pool.free[sizeClass(len(p.payload))]; len(*free) < pool.limit {
		*free = append(*free, p)
	}
}

// trim lets go of the packets that have not been needed since the last time. A launch takes many more than a settled mesh, and larger ones.
func (pool *packetPool) trim() {
	for class, free := range pool.free {
		pool.free[class] = slices.Clone(free[pool.idle[class]:])
		pool.idle[class] = len(pool.free[class])
	}
}
