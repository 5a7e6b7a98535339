package store

import (
	"bytes"
	"encoding/json"
	"iter"
)

// An edit makes one JSON text from another, whatever its fields.
type edit []splice

// A splice copies Copy bytes of the old text, from offset At, and then adds new ones.
type splice struct {
	At   int    `json:"at,omitempty"`
	Copy int    `json:"copy,omitempty"`
	Add  string `json:"add,omitempty"`
}

// shortestCopy is about what a splice itself takes.
const shortestCopy = 32

// members yields the offset and the bytes of each part of a text that ends with a comma, and of the rest.
func members(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		at := 0
		for member := range bytes.SplitAfterSeq(text, []byte(",")) {
			if !yield(at, member) {
				return
			}
			at += len(member)
		}
	}
}

func editOf(old, text []byte) edit {
	opening := func(rest []byte) string { return string(rest[:min(len(rest), shortestCopy)]) }
	offsets := map[string]int{}
	for at := range members(old) {
		offsets[opening(old[at:])] = at
	}
	e := edit{{Copy: commonPrefix(old, text)}}
	covered := e[0].Copy
	for at := range members(text) {
		if at < covered {
			continue
		}
		from := offsets[opening(text[at:])]
		if length := commonPrefix(old[from:], text[at:]); length >= shortestCopy {
			e[len(e)-1].Add = string(text[covered:at])
			e, covered = append(e, splice{At: from, Copy: length}), at+length
		}
	}
	e[len(e)-1].Add = string(text[covered:])
	return e
}

// commonPrefix ends with a member, and so never within a character.
func commonPrefix(a, b []byte) (length int) {
	for i := 0; i < min(len(a), len(b)) && a[i] == b[i]; i++ {
		if a[i] == ',' || a[i] == '\n' {
			length = i + 1
		}
	}
	return length
}

func (e edit) encode() []byte {
	raw, _ := json.Marshal(e) // numbers and strings
	return raw
}

// applyEdit is not ok if the edit was made for no such text.
func applyEdit(old, encoded []byte) (text []byte, ok bool) {
	var e edit
	if json.Unmarshal(encoded, &e) != nil {
		return nil, false
	}
	text = make([]byte, 0, len(old)+len(encoded))
	for _, s := range e {
		if s.At < 0 || s.Copy < 0 || s.Copy > len(old)-s.At || len(text) > maxFileBytes {
			return nil, false
		}
		text = append(append(text, old[s.At:s.At+s.Copy]...), s.Add...)
	}
	return text, true
}
