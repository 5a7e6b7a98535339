package rider

// A half on the wire:
//
//	half = bare-weight bare-token part...
//	part = shape answered too-large rows row...
//	row  = key tally.Half lists

const (
	// MaxPartBytes is about what the largest standing questions take. All parts together take maxHalfBytes, so that a bequest of two fits a message.
	MaxPartBytes, maxHalfBytes = 16 << 10, 24 << 10
	// BareBytes is the size of a half without parts.
	BareBytes = 8
	// LostHalf stands for one that is not sent. It cannot be read, so a vector that takes it bounds no question.
	LostHalf = "\x00"
)

// Half encodes about half of v, to go with half of its carrier.
func (v *Vector) Half(c Carrier) string {
	var w writer
	w.rough(v.bareWeight / 2)
	w.rough(v.bareTokens[c.Rank] / 2)
	rows := make([]writer, len(v.parts))
	for i, p := range v.parts {
		rows[i] = p.halfOfRows()
	}
	dropLargest(rows)
	for i, p := range v.parts {
		w = append(w, p.encoded...)
		w.rough(p.answered / 2)
		w.flags(rows[i] == nil)
		w = append(w, rows[i]...)
	}
	return string(w)
}

// BareHalf goes with half of the carrier in place of Half, and leaves the vector where it is.
func BareHalf(c Carrier) string {
	var w writer
	w.rough(c.Weight / 2)
	w.rough(c.Token / 2)
	return string(w)
}

// halfOfRows returns nil if they are too large.
func (p *part) halfOfRows() (w writer) {
	if p.tooLarge {
		return nil
	}
	rows := p.folded(carried(p.rows))
	w.uint(len(rows))
	var half []byte
	for _, r := range rows {
		half = r.sums.AppendHalf(half[:0])
		w.key(r.key, p.By)
		w.blob(string(half))
		if w.lists(p.layout, r, true); len(w) > MaxPartBytes {
			return nil
		}
	}
	return w
}

// dropLargest leaves parts that fit in a half together.
func dropLargest(parts []writer) {
	size, largest := 0, 0
	for i, w := range parts {
		if size += len(w); len(w) > len(parts[largest]) {
			largest = i
		}
	}
	if size > maxHalfBytes {
		parts[largest] = nil
		dropLargest(parts)
	}
}

// AddHalf adds a half, whose carrier has a token of some rank, with a sign of +1 or -1. It is safe on any bytes.
func (v *Vector) AddHalf(half string, rank uint64, sign float64) {
	if half == "" {
		return
	}
	if v.bareTokens == nil {
		v.bareTokens = map[uint64]float64{}
	}
	r := &reader{rest: half}
	v.bareWeight += sign * r.rough()
	v.bareTokens[rank] += sign * r.rough()
	v.readParts(r, func(p *part, r *reader) { p.addHalf(r, sign) })
}

func (p *part) addHalf(r *reader, sign float64) {
	var tooLarge bool
	p.answered += sign * r.rough()
	if r.flags(&tooLarge); tooLarge {
		p.tooLarge = true
		return
	}
	for range r.uint(len(r.rest)) {
		key, half := r.key(p.By), r.blob()
		if !r.require(p.sums.CheckHalf(half) == nil) {
			return
		}
		p.row(key).sums.AddHalf(half, sign)
		r.lists(p.layout, key, p.rank)
	}
}
