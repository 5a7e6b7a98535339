// Package label decides whether an answer says whole or partition, from counts alone. docs/promises.md states the rules.
//
// A side carries a memory from one answer to the next, and every router holds a copy. In each pass the routers' reports and the
// keepers' copies merge into News, in any order. From the news and the count each keeper decides the next memory, and sends
// it to its routers as a verdict. Nothing here has a clock, or feeds back into the count.
package label

import (
	"slices"
	"time"
)

// Schedule is a mesh's epoch length, and how often an epoch ends. An epoch's id is its end divided by Step.
type Schedule struct{ Epoch, Step time.Duration }

// steps is an epoch's length in ids.
func (s Schedule) steps() int64 { return int64(s.Epoch / s.Step) }

func (s Schedule) hours(ids int64) float64 { return float64(ids) * s.Step.Hours() }

// Census is what one pass has counted.
type Census struct {
	Epoch int64
	// The count lies between Sure and Sure plus Doubted. With none sure the pass is no answer, and only spreads what the side remembers.
	Sure, Doubted uint32
	// Joining had started too late to be counted.
	Joining uint32
}

// A side is taken to have lost only the routers that are not even doubted, and to have back only the sure.
func (c Census) atMost() uint32 { return c.Sure + c.Doubted }
func (c Census) total() uint32  { return c.atMost() + c.Joining }

// Label is what an answer says of its scope.
type Label struct {
	Partition bool
	// UsualCount is the size that a partition is short of, or a whole side's count.
	UsualCount uint32
	// Since is the first epoch in which a partition was short, or 0.
	Since int64
}

// memory is what a side remembers of its size, as of one answer.
//
// Its times are dates. A date is an epoch's id plus Ahead, so a side's dates keep their order when its clocks are set back.
type memory struct {
	// Epoch is that of the answer, and Count and Joining are what it found. All are 0 on a side that has never been counted.
	Epoch   int64  `json:"epoch"             wire:"opt,date"`
	Count   uint32 `json:"count"             wire:"opt,count"`
	Joining uint32 `json:"joining,omitempty" wire:"opt,varint"`
	Ahead   int64  `json:"ahead,omitempty"   wire:"opt,varint"`
	// FromDisk is set until the first answer after a boot. The side may have lain without power since.
	FromDisk bool `json:"-"`
	// Stale is set if the clocks came back from a power cut behind the disks, and may not have been set since.
	Stale bool `json:"stale,omitempty"`

	// Sizes are oldest first. The last stands for the answer itself.
	Sizes []size `json:"sizes,omitempty" wire:"opt,max=255"`
	// Afresh is the date from which a word has started the recent most anew. For an epoch there is none.
	Afresh int64 `json:"afresh,omitempty" wire:"opt,date"`
	// Leavers has one for each bit of size.Away.
	Leavers []leaver `json:"leavers,omitempty" wire:"opt,max=32"`

	// Founding tells apart meshes that were begun separately from one mesh file.
	Founding uint16 `json:"founding,omitempty"`
	// Settled is when the side last took the mesh for another size, and Shrank when for a smaller one.
	// A side that only waits for its missing keeps both, so the first router up after a power cut does not outrank later disks.
	Settled int64 `json:"settled,omitempty" wire:"opt,date"`
	Shrank  int64 `json:"shrank,omitempty"  wire:"opt,date"`

	// Expected is how many routers a new mesh waits for, until over half have come. Met is the most in a pass before its first answer.
	Expected uint32 `json:"expected,omitempty" wire:"opt,count"`
	Met      uint32 `json:"met,omitempty"      wire:"opt,count"`

	// Usual is the size that the side has been short of from the date Since. On a whole side it is 0, as is all that follows.
	Usual uint32 `json:"usual,omitempty" wire:"gate,count"`
	Since int64  `json:"since,omitempty" wire:"date"`
	// Falls are those that are not over. Each is from lower and later than the one before.
	Falls []fall `json:"falls,omitempty" wire:"opt,max=80"`
	// Minority is the fall that took the side under half, until it has half again without new routers.
	Minority fall `json:"minority,omitzero" wire:"opt"`
}

func (m *memory) date() int64   { return m.Epoch + m.Ahead }
func (m *memory) total() uint32 { return m.Count + m.Joining }

// running reports whether the memory is that of an answer which some router has heard since it booted.
func (m *memory) running() bool { return m.Count != 0 && !m.FromDisk }

func (m *memory) whole() bool { return m.Usual == 0 }

// meshSize is how many routers the side takes the mesh to have.
func (m *memory) meshSize() uint32 { return max(m.Count, m.Usual) }

func (m *memory) label() Label {
	if m.whole() {
		return Label{UsualCount: m.Count}
	}
	return Label{Partition: true, UsualCount: m.Usual, Since: max(m.Since-m.Ahead, 1)}
}

// clone is for a change. Memories that routers and news hold are shared, and never changed.
func (m *memory) clone() *memory {
	c := *m
	c.Sizes, c.Leavers, c.Falls = slices.Clone(m.Sizes), slices.Clone(m.Leavers), slices.Clone(m.Falls)
	return &c
}

// Valid implements codec.Validator.
func (m *memory) Valid() bool { return m.Count == 0 || len(m.Sizes) > 0 }

func underHalf(count, of uint32) bool { return 2*uint64(count) < uint64(of) }
