package scope

import (
	"encoding/json"
	"errors"
	"slices"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// Code sends the memory once if the vote is for the same.
func (c *Council) Code(wire *codec.Codec) {
	wire.Value(&c.Memory)
	wire.Value(&c.Firsthand)
	if wire.Flag(c.Vote.For != c.Memory) {
		wire.Value(&c.Vote.For)
	} else if wire.Reading() {
		c.Vote.For = c.Memory
	}
	if wire.Flag(!c.News.Empty()) {
		wire.Value(&c.News)
	}
	wire.Value(&c.Vote.Lead)
}

// UnmarshalJSON reads a state file's memory. Earlier releases kept an estimate of a new mesh's size, and served the routers that they knew of.
func (m *Memory) UnmarshalJSON(data []byte) error {
	type fields Memory
	saved := struct {
		*fields
		Known uint32 `json:"known"`
	}{fields: (*fields)(m)}
	err := json.Unmarshal(data, &saved)
	if m.Guessed && saved.Known != 0 {
		m.Usual, m.MinorityOf = saved.Known, saved.Known
	}
	return err
}

// opened is what a text encodes, or nothing if a peer has sent a malformed one.
func opened[T any, Text ~string](text Text) (none T) {
	if text != "" {
		if value := new(T); codec.Parse([]byte(text), value) {
			return *value
		}
	}
	return none
}

type fallList struct {
	Falls []Size `wire:"max=80"`
}

// FallsOf lists falls, oldest first. Those from no routers are none.
func FallsOf(falls ...Size) Falls {
	falls = slices.DeleteFunc(slices.Clone(falls[:min(len(falls), mostFalls)]), func(f Size) bool { return f.Routers == 0 })
	return Falls(codec.Append(nil, &fallList{falls}))
}

func (f Falls) list() []Size { return opened[fallList](f).Falls }

// MarshalJSON writes the falls out, so that a state file can be read.
func (f Falls) MarshalJSON() ([]byte, error) { return json.Marshal(f.list()) }

// UnmarshalJSON is the reverse of MarshalJSON.
func (f *Falls) UnmarshalJSON(data []byte) error {
	var falls []Size
	err := json.Unmarshal(data, &falls)
	*f = FallsOf(falls...)
	return err
}

func (b books) bytes() Books { return Books(codec.Append(nil, &b)) }

func (text Books) open() books { return opened[books](text) }

// MarshalJSON writes the books out, so that a state file can be read.
func (text Books) MarshalJSON() ([]byte, error) { return json.Marshal(text.open()) }

// UnmarshalJSON is the reverse of MarshalJSON.
func (text *Books) UnmarshalJSON(data []byte) error {
	var b books
	if err := json.Unmarshal(data, &b); err != nil {
		return err
	}
	if len(b.Sizes) > mostSizes || len(b.Leaves) > mostNamed {
		return errors.New("the books hold too many sizes or leaves")
	}
	*text = b.bytes()
	return nil
}
