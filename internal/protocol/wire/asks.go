package wire

// What one-off questions add to the messages of a pass are riders. A message that has any is laden: its first
// byte says so, and it has room for all of them. Any other has the bytes that it would have without them.

// laden reports whether riders are to be coded. If one is present and they are not, Encode begins again.
func (c *codec) laden(present bool) bool {
	c.needsRiders = c.needsRiders || present
	return c.riders
}

func riding(c *codec, rider *string) {
	if c.laden(*rider != "") {
		text(c, rider)
	}
}

func text(c *codec, s *string) {
	b := []byte(*s)
	if blob(c, &b); c.reading {
		*s = string(b)
	}
}

// Terms and sketches have further classes for the riders of a candidate: one for each, and then two that are either empty or unbounded.
const (
	MaxRiders = 4
	// ClassMissed says that some record lacks an entry for a rider, and ClassBeaten that some value belongs in a list that lacks it.
	ClassMissed = Classes + MaxRiders
	ClassBeaten = ClassMissed + 1
	AllClasses  = ClassBeaten + 1
)

func (t *Term) codeRiders(c *codec) {
	if c.laden([AllClasses - Classes]uint8(t[Classes:]) != [AllClasses - Classes]uint8{}) {
		codeClasses(c, func(class int) []uint8 { return t[class : class+1] })
	}
}

func (s *Sketch) codeRiders(c *codec) {
	var filled uint8
	for class := Classes; class < AllClasses; class++ {
		filled |= s[class][0]
	}
	if c.laden(filled != 0) {
		codeClasses(c, func(class int) []uint8 { return s[class][:] })
	}
}

// codeClasses takes no room for an empty class, and one byte for an unbounded one.
func codeClasses(c *codec, registers func(class int) []uint8) {
	var filled uint8
	for i := range AllClasses - Classes {
		filled |= bit(registers(Classes + i)[0] != 0) << i
	}
	fixed(c, &filled, 1)
	for i := range AllClasses - Classes {
		if filled>>i&1 == 0 {
			continue
		}
		all := registers(Classes + i)
		for j := range all {
			if j == 0 || all[0] != Unbounded {
				fixed(c, &all[j], 1)
			} else if c.reading {
				all[j] = Unbounded
			}
		}
	}
}

// Asking tells a link of a one-off question, and of the epochs from First to Last in which it is asked.
type Asking struct {
	ID          uint32
	First, Last int64
	// Reply marks the answer to one. It says that the sender Lacks the question, or else has the sender's Last.
	Reply, Lacks bool
	// Document goes only to a link that lacks it.
	Document []byte
}

func (m *Asking) code(c *codec) {
	fixed(c, &m.ID, 4)
	varint(c, &m.First)
	varint(c, &m.Last)
	flags(c, &m.Reply, &m.Lacks)
	blob(c, &m.Document)
}

// Findings are the riders of the result with the same Side. Without a Candidate, it asks for them.
type Findings struct {
	Side uint64
	// Bound is as in a Result.
	Bound     [AllClasses - Classes]uint8
	Candidate string
}

func (m *Findings) code(c *codec) {
	fixed(c, &m.Side, 6)
	if text(c, &m.Candidate); m.Candidate != "" {
		for i := range m.Bound {
			fixed(c, &m.Bound[i], 1)
		}
	}
}
