package wire

import (
	"fmt"
	"slices"
	"strings"
)

// MaxKeepers is the most that one seat has. With one more it can split into two seats of three.
const MaxKeepers = 5

// Path lists the bits of an id that tell a seat from all others, in the order in which the mesh split on them. Bit 0 is the highest.
//
// It begins as a prefix. But a seat splits on any bit that divides it evenly, and drops a bit when nobody is left on its other side.
type Path string

// Bit is the mask of one bit of an id.
func Bit(index byte) ID { return 1 << (63 - index%64) }

// Mask has the path's bits set.
func (p Path) Mask() (mask ID) {
	for i := range len(p) {
		mask |= Bit(p[i])
	}
	return mask
}

// Level is the place in the path of the first bit in which two ids differ, or the path's length if there is none.
func (p Path) Level(a, b ID) int {
	for i := range len(p) {
		if (a^b)&Bit(p[i]) != 0 {
			return i
		}
	}
	return len(p)
}

// With adds a bit at the end.
func (p Path) With(bit byte) Path { return p + Path([]byte{bit}) }

// Without drops a bit.
func (p Path) Without(bit byte) Path {
	return Path(strings.Replace(string(p), string([]byte{bit}), "", 1))
}

// Frame names the path down to a level. Two keepers whose ids first differ there, and that have the same frame, hold the two halves of one whole.
func (p Path) Frame(level int) uint32 {
	h := uint64(level)
	for i := range level + 1 {
		h = h*0x100000001b3 + uint64(p[i]) + 1
	}
	return uint32(Hash(h))
}

// Config says which routers a seat has, and which of them keep it. It is never changed once it has been sent. The zero Config is none.
type Config struct {
	// Keepers are in the order in which they may propose a successor. Each is one of the seat's routers. The sender's own has no address.
	Keepers []Keeper `wire:"gate,max=5"`
	Path    Path
	// From is the first pass that it is for.
	From Pass `wire:"date"`
	// Claimed is the pass in which the seat last took routers without the consent of their keepers.
	Claimed Pass `wire:"date"`
	// Line stays the same while each Config is chosen by most keepers of the one before. The lines of a seat's two parts add up to its own.
	Line uint32
	// Parent is the Tag of the Config that chose this one, or 0.
	Parent uint32
	// Routers is how many the seat had when this was chosen.
	Routers uint32 `wire:"varint"`
}

// Keeper is a Peer whose address may be missing.
type Keeper struct {
	ID   ID
	Addr Address
}

// Peer is the way to the keeper.
func (k Keeper) Peer() Peer { return Peer{ID: k.ID, Addr: k.Addr} }

// Exists reports whether c is a Config at all.
func (c *Config) Exists() bool { return len(c.Keepers) > 0 }

// Covers reports whether a router belongs to the seat.
func (c *Config) Covers(id ID) bool { return c.Exists() && (id^c.Keepers[0].ID)&c.Path.Mask() == 0 }

// Overlaps reports whether some router could belong to both seats.
func (c *Config) Overlaps(other *Config) bool {
	return c.Exists() && other.Exists() && (c.Keepers[0].ID^other.Keepers[0].ID)&c.Path.Mask()&other.Path.Mask() == 0
}

// Rank is a router's place among the keepers, or -1.
func (c *Config) Rank(id ID) int {
	for rank := range c.Keepers { // slices.IndexFunc would copy each
		if c.Keepers[rank].ID == id {
			return rank
		}
	}
	return -1
}

// Has reports whether a router is one of the keepers.
func (c *Config) Has(id ID) bool { return c.Rank(id) >= 0 }

// Majority is the fewest keepers of which any two sets share one.
func (c *Config) Majority() int { return len(c.Keepers)/2 + 1 }

// Tag names the Config among its keepers. It leaves out the path and the addresses, which each corrects by itself. It is 0 only for none.
func (c *Config) Tag() uint32 {
	if !c.Exists() {
		return 0
	}
	h := uint64(c.From)<<32 | uint64(c.Line)
	for _, k := range c.Keepers {
		h = h*0x100000001b3 ^ uint64(k.ID)
	}
	return uint32(Hash(h)) | 1<<31
}

// Locate notes the address from which a keeper has been heard.
func (c *Config) Locate(p Peer) {
	if rank := c.Rank(p.ID); rank >= 0 && p.Addr.Valid() && c.Keepers[rank].Addr != p.Addr {
		c.Keepers = slices.Clone(c.Keepers)
		c.Keepers[rank].Addr = p.Addr
	}
}

func (c Config) String() string {
	ids := make([]uint16, len(c.Keepers))
	for i, k := range c.Keepers {
		ids[i] = uint16(k.ID >> 48)
	}
	return fmt.Sprintf("seat %04x bits %v line %08x from %d", ids, []byte(c.Path), c.Line, c.From)
}

// Home is one router's seat: its Config, and the next if that has been chosen.
type Home struct {
	Current Config
	Next    Config
}

// At is the Config for a pass.
func (h *Home) At(p Pass) *Config {
	if h.Next.Exists() && p >= h.Next.From {
		return &h.Next
	}
	return &h.Current
}

// Newest is the later of the two.
func (h *Home) Newest() *Config {
	if h.Next.Exists() {
		return &h.Next
	}
	return &h.Current
}

// Has reports whether a router keeps the seat, or is about to.
func (h *Home) Has(id ID) bool { return h.Current.Has(id) || h.Next.Has(id) }

// Locate is Config.Locate for both.
func (h *Home) Locate(p Peer) {
	h.Current.Locate(p)
	h.Next.Locate(p)
}
