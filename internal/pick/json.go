package pick

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// maxDepth bounds the stack that a reply can take.
const maxDepth = 64

// Path names places in JSON, as in traffic.tx.bytes, load[0], "eth0.2".up or clients.*.signal.
type Path struct {
	text  string
	steps []step
	// lastWild is the index of the last step that takes every member, or -1.
	lastWild int
}

type step struct {
	name string // a key, or an index in decimal
	wild bool
}

// Format implements Selector.
func (Path) Format() Format   { return JSON }
func (p Path) String() string { return p.text }

// ParsePath also takes the beginnings and brackets that jq and jsonfilter use. "." is the whole reply.
func ParsePath(text string) (Path, error) {
	p := Path{text: text, lastWild: -1}
	rest := text
	if len(rest) > 1 && strings.ContainsRune("@$", rune(rest[0])) && strings.ContainsRune(".[", rune(rest[1])) {
		rest = rest[1:]
	}
	for rest != "" && text != "." {
		s, after, ok := cutStep(rest)
		if !ok {
			break
		}
		if s.wild {
			p.lastWild = len(p.steps)
		}
		p.steps, rest = append(p.steps, s), after
	}
	if text == "" || rest != "" && text != "." {
		return p, fmt.Errorf(`%q is not a path such as traffic.tx.bytes, load[0], "eth0.2".up or clients.*.signal`, text)
	}
	return p, nil
}

func cutStep(text string) (s step, rest string, ok bool) {
	rest, bracketed := strings.CutPrefix(strings.TrimPrefix(text, "."), "[")
	if strings.HasPrefix(rest, `"`) || strings.HasPrefix(rest, "'") {
		s.name, rest, ok = strings.Cut(rest[1:], rest[:1])
	} else {
		end := strings.IndexAny(rest+".", ".[]")
		s.name, rest = rest[:end], rest[end:]
		s.wild = s.name == "*" || s.name == "" && bracketed
		ok = s.wild || s.name != "" && !strings.ContainsAny(s.name, `*|=?"' `)
	}
	if bracketed && ok {
		rest, ok = strings.CutPrefix(rest, "]")
	}
	return s, rest, ok && (rest == "" || rest[0] == '.' || rest[0] == '[')
}

// walk goes through a reply token by token.
type walk struct {
	*catch
	in      *input
	decoder *json.Decoder
	paths   []Path
	// members counts, for each path, those that its last wild step took; empty counts the sets in which a wild step found none.
	members, empty []int
}

// readJSON takes several documents in a row too, as a loop over ubus objects prints them.
func (c *catch) readJSON(text io.Reader, in *input, paths []Path) error {
	w := walk{c, in, json.NewDecoder(text), paths, make([]int, len(paths)), make([]int, len(paths))}
	w.decoder.UseNumber()
	all := make([]int, len(paths))
	for i := range all {
		all[i] = i
	}
	for document := uint64(0); ; document++ {
		first, err := w.token()
		if errors.Is(err, io.EOF) && document > 0 {
			break
		}
		if err == nil {
			err = w.value(first, document, 0, all)
		}
		if err != nil {
			return explainJSON(err)
		}
	}
	for i := range paths {
		c.found[i].Vacant = w.empty[i] > 0 && w.members[i] == 0
	}
	return nil
}

func explainJSON(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the reply is not JSON: it ends too soon")
	}
	if _, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("the reply is not JSON: %w", err)
	}
	return err
}

func (w *walk) token() (json.Token, error) {
	w.in.pieceEnd = w.in.read + maxPieceBytes
	return w.decoder.Token()
}

// value reads the rest of one that began with first. The paths in following have matched their first depth steps.
func (w *walk) value(first json.Token, key uint64, depth int, following []int) error {
	var deeper []int
	for _, i := range following {
		if len(w.paths[i].steps) > depth {
			deeper = append(deeper, i)
		} else if err := w.add(i, matchOf(first, key)); err != nil {
			return err
		}
	}
	opening, nested := first.(json.Delim)
	if !nested {
		return nil
	}
	if depth == maxDepth {
		return fmt.Errorf("the reply is nested over %d deep", maxDepth)
	}
	for _, i := range deeper {
		if w.paths[i].steps[depth].wild && !w.decoder.More() {
			w.empty[i]++
		}
	}
	for index := 0; w.decoder.More(); index++ {
		if err := w.member(opening, index, key, depth, deeper); err != nil {
			return err
		}
	}
	_, err := w.token()
	return err
}

func (w *walk) member(opening json.Delim, index int, outer uint64, depth int, deeper []int) error {
	name := strconv.Itoa(index)
	if opening == '{' {
		key, err := w.token()
		if err != nil {
			return err
		}
		name, _ = key.(string)
	}
	var following []int
	for _, i := range deeper {
		if s := w.paths[i].steps[depth]; s.wild || s.name == name {
			following = append(following, i)
		}
		if w.paths[i].lastWild == depth {
			w.members[i]++
		}
	}
	first, err := w.token()
	if err != nil {
		return err
	}
	return w.value(first, keyWithin(outer, name), depth+1, following)
}

func matchOf(token json.Token, key uint64) Match {
	switch token.(type) {
	case nil:
		return Match{Key: key, Shape: Null}
	case json.Delim:
		return Match{Key: key, Shape: Nested}
	}
	return Match{Key: key, Text: fmt.Sprint(token)}
}
