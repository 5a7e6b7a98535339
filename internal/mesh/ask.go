package mesh

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/plaintext"
)

// The limits of a one-off question.
const (
	MaxAskBytes = 1000
	MaxAskFor   = 24 * time.Hour
	// maxAskDocument allows for a text of which every byte is escaped.
	maxAskDocument = 8 << 10
)

// askContext follows signingContext. It is no TOML, so a signature fits a question or a revision, never both.
const askContext = "one-off question\n"

// askUnitsPrefix begins a comment, as idPrefix does.
const askUnitsPrefix = "# units "

// Ask is a signed one-off question. It is immutable.
type Ask struct {
	Text string
	// Units are those in which its filter's numbers were signed, by field. An earlier release signed none.
	Units map[string]Unit
	// For is how long it runs, or 0 for one answer.
	For time.Duration
	// Expires is the last moment, by mesh time, at which a router starts it.
	Expires  time.Time
	Document []byte
}

// SignAsk makes a one-off question for this mesh. It refuses what VerifyAsk would.
func (f *File) SignAsk(key SigningKey, text string, units map[string]Unit, runFor time.Duration, expires time.Time) (*Ask, error) {
	body := fmt.Sprintf("%sask = %s\nfor_ms = %d\nexpires = %d\n", f.addressee(), quote(text), runFor.Milliseconds(), expires.Unix())
	if len(units) > 0 {
		line, err := json.Marshal(units)
		if err != nil {
			return nil, err
		}
		body += askUnitsPrefix + string(line) + "\n"
	}
	if rest := expires.Nanosecond(); rest != 0 { // one document is one question, and two may be signed within a second
		body += fmt.Sprintf("# %d\n", rest)
	}
	signature := base64.StdEncoding.EncodeToString(ed25519.Sign(key.private, []byte(signingContext+askContext+body)))
	return f.VerifyAsk([]byte(signaturePrefix + FormatSigner(key.Signer()) + " " + signature + "\n" + body))
}

// VerifyAsk checks that one of the file's signers signed a one-off question for this mesh. It does not read the question's text.
// Line ends, blank lines, spaces around lines and a byte-order mark do not matter.
func (f *File) VerifyAsk(document []byte) (*Ask, error) {
	text, err := plaintext.Read(bytes.NewReader(document), maxAskDocument)
	if err != nil {
		return nil, fmt.Errorf("the signed question: %w", err)
	}
	var clean strings.Builder
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" {
			clean.WriteString(line + "\n")
		}
	}
	header, body, _ := strings.Cut(clean.String(), "\n")
	switch _, err := f.checkSignature(header, askContext+body); {
	case errors.Is(err, ErrUnsigned):
		return nil, errors.New("the question is not signed: its first line must be the signature that `tidepool ask --sign` prints")
	case errors.Is(err, ErrUnknownSigner):
		return nil, errors.New("the question's signer is not among the mesh file's signers")
	case err != nil:
		return nil, errors.New("the question was changed after it was signed, or is no question")
	}
	a, err := readTOML(clean.String(), f.readAsk)
	if err != nil {
		return nil, err
	}
	if err := f.checkID(body); err != nil {
		return nil, fmt.Errorf("the question is for another mesh: %w", err)
	}
	if _, rest, named := strings.Cut(body, "\n"+askUnitsPrefix); named {
		line, _, _ := strings.Cut(rest, "\n")
		if err := json.Unmarshal([]byte(line), &a.Units); err != nil {
			return nil, fmt.Errorf("the question's units: %w", err)
		}
	}
	a.Document = []byte(clean.String())
	return a, nil
}

func (f *File) readAsk(t table) (*Ask, error) {
	keys := []string{"mesh", "ask", "for_ms", "expires"}
	t = t.only(keys...)
	t.require(keys...)
	name, text, runFor := get(t, "mesh", asText), get(t, "ask", asText), get(t, "for_ms", asInteger)
	switch {
	case name != f.Name:
		return nil, fmt.Errorf("the question is for the mesh %s, and this is %q", brief(name), f.Name)
	case len(text) > MaxAskBytes:
		return nil, fmt.Errorf("the question takes %d bytes and the limit is %d", len(text), MaxAskBytes)
	case runFor < 0 || runFor > MaxAskFor.Milliseconds():
		return nil, fmt.Errorf("a question runs for at most %s", formatDuration(MaxAskFor))
	}
	return &Ask{Text: text, For: time.Duration(runFor) * time.Millisecond, Expires: time.Unix(get(t, "expires", asInteger), 0).UTC()}, nil
}

// FieldAsTyped finds a field by its name as a person types it, or suggests the nearest.
func (q *Questions) FieldAsTyped(name string) (*Field, error) { return q.lookup(name) }

// UnknownWord describes a word that is not among the known ones, with the likeliest fix.
func UnknownWord(what, word string, known []string) error { return unknown(what, word, known) }
