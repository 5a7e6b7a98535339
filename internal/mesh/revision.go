package mesh

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"tidepool.example/tidepool/internal/plaintext"
)

// MaxDocumentBytes is the size limit of a signed revision, which has to travel by gossip.
const MaxDocumentBytes = 24 << 10

// Revision is a set of questions and the epoch from which they apply. It is immutable.
type Revision struct {
	// Number is 0 for a mesh file's own questions, which are unsigned and have no Document.
	Number    uint32
	FromEpoch Date
	Questions *Questions
	// Digest covers all of the above and the mesh's name and id, but not who signed.
	Digest   uint64
	Document []byte
	// Signer is the public key that signed the document, as bytes.
	Signer string
}

// Supersedes reports whether r replaces other. Of two with one number the greater digest wins, on every node alike.
func (r *Revision) Supersedes(other *Revision) bool {
	switch {
	case r.Number == 0:
		return false
	case other == nil:
		return true
	case r.Number != other.Number:
		return r.Number > other.Number
	}
	return r.Digest > other.Digest
}

// The reasons for which Verify refuses a document, apart from faults in its questions.
var (
	ErrUnsigned      = errors.New("the revision is not signed")
	ErrUnknownSigner = errors.New("the revision's signer is not among the mesh file's signers")
	ErrBadSignature  = errors.New("the revision was changed after it was signed")
	ErrOtherMesh     = errors.New("the revision is for another mesh")
)

// A document is TOML. Its first line holds the signer and the signature over signingContext and the rest, the body.
const (
	signaturePrefix = "# signed "
	signingContext  = "tidepool revision 1\n"
)

// idPrefix begins a comment, so that the signature covers the id and every version can read the text.
const idPrefix = "# mesh id "

// noID stands in a signed text for the id of a mesh file that has none.
const noID = "none"

// addressee is the lines by which a signed text names its mesh.
func (f *File) addressee() string {
	lines := "mesh = " + quote(f.Name) + "\n"
	if f.ID != "" || f.Revision != nil { // or no file was read, and only the name is known
		lines += idPrefix + cmp.Or(f.ID, noID) + "\n"
	}
	return lines
}

// checkID refuses a signed text for a namesake of the mesh. One that says nothing of an id goes by its name.
func (f *File) checkID(body string) error {
	_, rest, named := strings.Cut(body, "\n"+idPrefix)
	if id, _, _ := strings.Cut(rest, "\n"); named && id != cmp.Or(f.ID, noID) {
		return fmt.Errorf("it was signed with a mesh file whose id is %s, and this one's is %q; sign it with this mesh's file", brief(id), cmp.Or(f.ID, noID))
	}
	return nil
}

// CheckRevision says why questions cannot be signed for the named mesh, whatever the revision's number and epoch.
// Questions with no fields more likely come from an empty file than from a wish to remove them all.
func CheckRevision(mesh string, q *Questions, removes []string) error {
	if len(q.Fields) == 0 {
		return errors.New("the revision has no fields; it must hold all the questions, not only those that change")
	}
	longest := File{Name: mesh, ID: strings.Repeat("0", 2*idBytes)}
	return checkDocumentSize(headerBytes() + len(longest.revisionBody(math.MaxUint32, math.MaxInt64, q, removes)))
}

func headerBytes() int {
	encoded := base64.StdEncoding.EncodedLen
	return len(signaturePrefix) + encoded(ed25519.PublicKeySize) + len(" ") + encoded(ed25519.SignatureSize) + len("\n")
}

func checkDocumentSize(size int) error {
	if size > MaxDocumentBytes {
		return fmt.Errorf("the revision takes %d bytes and the limit is %d", size, MaxDocumentBytes)
	}
	return nil
}

func (f *File) revisionBody(number uint32, fromEpoch int64, q *Questions, removes []string) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%srevision = %d\nfrom_epoch = %d\n", f.addressee(), number, fromEpoch)
	for _, name := range removes {
		b.WriteString(removalLine(name))
	}
	if q.minGroup == DefaultMinGroup && f.guardsMore() {
		fmt.Fprintf(&b, "%s = %d\n", minGroupKey, q.minGroup)
	}
	return b.String() + q.Text()
}

// Sign makes a revision of this mesh's questions, which may remove only what removes names.
// It refuses what CheckRevision or Verify would.
func (f *File) Sign(key SigningKey, number uint32, fromEpoch int64, q *Questions, removes ...string) (*Revision, error) {
	return f.SignAfter("", key, number, fromEpoch, q, removes...)
}

// SignAfter is Sign for a revision of a known lineage.
func (f *File) SignAfter(lineage string, key SigningKey, number uint32, fromEpoch int64, q *Questions, removes ...string) (*Revision, error) {
	if err := CheckRevision(f.Name, q, removes); err != nil {
		return nil, err
	}
	body := f.revisionBody(number, fromEpoch, q, removes)
	body = lineageWithin(lineage, MaxDocumentBytes-headerBytes()-len(body)) + body
	signature := base64.StdEncoding.EncodeToString(ed25519.Sign(key.private, []byte(signingContext+body)))
	return f.Verify([]byte(signaturePrefix + FormatSigner(key.Signer()) + " " + signature + "\n" + body))
}

// Verify checks that one of the file's signers signed document for this mesh, and reads it.
// Line ends, spaces around lines and a byte-order mark that it picked up on its way do not matter.
func (f *File) Verify(document []byte) (*Revision, error) {
	text, err := plaintext.Read(bytes.NewReader(document), MaxFileBytes)
	if err != nil {
		return nil, err
	}
	lines := strings.Split(strings.TrimSpace(text), "\n")
	for i, line := range lines {
		lines[i] = strings.TrimSpace(line)
	}
	text = strings.Join(lines, "\n") + "\n"
	if err := checkDocumentSize(len(text)); err != nil {
		return nil, err
	}
	header, body, _ := strings.Cut(text, "\n")
	signer, err := f.checkSignature(header, body)
	if err != nil {
		return nil, err
	}
	r, err := readTOML(text, f.readRevision)
	if err != nil {
		return nil, err
	}
	if err := f.checkID(body); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOtherMesh, err)
	}
	r.Digest, r.Document, r.Signer = digestOf(body), []byte(text), string(signer)
	f.guard(r)
	return r, nil
}

func (f *File) checkSignature(header, body string) (ed25519.PublicKey, error) {
	header, ok := strings.CutPrefix(header, signaturePrefix)
	if !ok {
		return nil, ErrUnsigned
	}
	signerText, signatureText, _ := strings.Cut(header, " ")
	signer, signerErr := ParseSigner(signerText)
	signature, signatureErr := decodeBase64(signatureText, ed25519.SignatureSize)
	switch {
	case signerErr != nil || signatureErr != nil:
		return nil, fmt.Errorf("%w: its first line is damaged", ErrBadSignature)
	case !slices.ContainsFunc(f.Signers, func(known ed25519.PublicKey) bool { return known.Equal(signer) }):
		return nil, fmt.Errorf("%w: %s", ErrUnknownSigner, FormatSigner(signer))
	case !ed25519.Verify(signer, []byte(signingContext+body), signature):
		return nil, ErrBadSignature
	}
	return signer, nil
}

var revisionKeys = []string{"mesh", "revision", "from_epoch", localityKey, minGroupKey, "fields", "models"}

// ReadUnverified reads a revision for a client that leaves the signature to a node. Its digest is right if a node gave the document.
func ReadUnverified(document []byte) (*Revision, error) {
	r, err := parse(document, readRevisionBody)
	if err == nil {
		r.Digest, r.Document = digestOfDocument(string(document)), document
	}
	return r, err
}

// digestOfDocument is for one that Verify has tidied.
func digestOfDocument(document string) uint64 {
	_, body, _ := strings.Cut(document, "\n")
	return digestOf(body)
}

func (f *File) readRevision(t table) (*Revision, error) {
	if name := get(t, "mesh", asText); t.has("mesh") && name != f.Name {
		return nil, fmt.Errorf("%w: %s, and this is %q", ErrOtherMesh, brief(name), f.Name)
	}
	return readRevisionBody(t)
}

// guard gives a revision that says nothing of min_group the file's, if that is stricter. Releases up to 612102d could not name one.
func (f *File) guard(r *Revision) {
	if f.guardsMore() && !r.Removes(minGroupKey) && !bytes.Contains(r.Document, []byte("\n"+minGroupKey+" = ")) {
		r.Questions = r.Questions.WithMinGroup(f.Revision.Questions.minGroup)
		r.Questions.signedMinGroup = DefaultMinGroup
	}
}

func (f *File) guardsMore() bool {
	return f.Revision != nil && f.Revision.Questions.minGroup > DefaultMinGroup
}

func readRevisionBody(t table) (*Revision, error) {
	t = t.only(revisionKeys...)
	t.require("mesh", "revision", "from_epoch")
	number, fromEpoch := get(t, "revision", asInteger), get(t, "from_epoch", asInteger)
	if number < 1 || number > math.MaxUint32 {
		return nil, fmt.Errorf("a revision's number is from 1 to %d, not %d", uint32(math.MaxUint32), number)
	}
	if fromEpoch < 0 {
		return nil, fmt.Errorf("a revision cannot start at epoch %d", fromEpoch)
	}
	q, err := readQuestions(t)
	if err != nil {
		return nil, err
	}
	return &Revision{Number: uint32(number), FromEpoch: fromEpoch, Questions: q}, nil
}
