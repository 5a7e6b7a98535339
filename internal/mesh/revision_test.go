package mesh

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func signedMesh(t testing.TB) (*File, SigningKey, *Revision) {
	t.Helper()
	key := SigningKey{ed25519.NewKeyFromSeed(testKey[:])}
	f := mustParse(t, Template("m", Key{7}, time.Minute, nil, NewSigningKey().Signer(), key.Signer()))
	r, err := f.Sign(key, 3, 59971690, mustQuestions(t, referenceText()))
	if err != nil {
		t.Fatal(err)
	}
	return f, key, r
}

func TestRevisionSurvivesItsJourney(t *testing.T) {
	f, _, signed := signedMesh(t)
	if signed.Number != 3 || signed.FromEpoch != 59971690 || signed.Questions.Digest() != mustQuestions(t, referenceText()).Digest() {
		t.Errorf("revision = %+v", signed)
	}
	if bytes.Contains(signed.Document, []byte(f.Key.Base64())) {
		t.Error("the document holds the mesh key")
	}
	mailed := "\ufeff" + strings.ReplaceAll(string(signed.Document), "\n", " \r\n    ") + "\r\n"
	if got, err := f.Verify([]byte(mailed)); err != nil || !reflect.DeepEqual(got, signed) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestVerifyRefuses(t *testing.T) {
	f, key, signed := signedMesh(t)
	edited := func(old, replacement string) []byte {
		return bytes.Replace(signed.Document, []byte(old), []byte(replacement), 1)
	}
	otherMesh, otherSigners := *f, *f
	otherMesh.Name, otherSigners.Signers = "other", f.Signers[:1]
	for name, c := range map[string]struct {
		file     *File
		document []byte
		want     error
	}{
		"a plain mesh file": {f, []byte(referenceText()), ErrUnsigned},
		"nothing":           {f, nil, ErrUnsigned},
		"another number":    {f, edited("revision = 3", "revision = 4"), ErrBadSignature},
		"another epoch":     {f, edited("59971690", "59971691"), ErrBadSignature},
		"another question":  {f, edited(`"r1"`, `"r2"`), ErrBadSignature},
		"cut short":         {f, signed.Document[:60], ErrBadSignature},
		"another mesh":      {&otherMesh, signed.Document, ErrOtherMesh},
		"another signer":    {&otherSigners, signed.Document, ErrUnknownSigner},
	} {
		if _, err := c.file.Verify(c.document); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	_, err := f.Sign(key, 0, 1, signed.Questions)
	wantError(t, err, "number is from 1")
	_, err = f.Sign(key, 1, 1, mustQuestions(t, "# nothing"))
	wantError(t, err, "has no fields")
	wordy := strings.ReplaceAll(string(Reference(200, time.Minute, testKey)), `"r1`, `"`+strings.Repeat(`\"`, 60)+"1")
	wordy += "[fields.more]\ntype = 'category'\nvalues = " + formatList(mustQuestions(t, wordy).Field("region").Values[100:190], quote)
	_, err = f.Sign(key, 1, 1, mustQuestions(t, wordy))
	wantError(t, err, "the limit is 24576")
}

func TestSupersedesIsOneOrderEverywhere(t *testing.T) {
	f, key, three := signedMesh(t)
	rival, rivalErr := f.Sign(key, 3, three.FromEpoch+1, three.Questions)
	four, fourErr := f.Sign(key, 4, 1, f.Revision.Questions)
	if err := errors.Join(rivalErr, fourErr); err != nil {
		t.Fatal(err)
	}
	if three.Supersedes(rival) == rival.Supersedes(three) || three.Supersedes(three) {
		t.Error("two revisions with one number have no single winner")
	}
	if !four.Supersedes(three) || three.Supersedes(four) || !three.Supersedes(f.Revision) {
		t.Error("the higher number does not win")
	}
	if unsigned := (&Revision{Digest: ^uint64(0)}); unsigned.Supersedes(f.Revision) || unsigned.Supersedes(nil) {
		t.Error("an unsigned revision supersedes another")
	}
}

func TestSigningKeyFile(t *testing.T) {
	key := NewSigningKey()
	if got, err := ParseSigningKey(key.Encode()); err != nil || !got.Signer().Equal(key.Signer()) {
		t.Errorf("got %v, %v", got.Signer(), err)
	}
	_, err := ParseSigningKey([]byte(FormatSigner(key.Signer())))
	wantError(t, err, "not a signing key")
}

func TestDiff(t *testing.T) {
	old := mustQuestions(t, referenceText())
	revised := mustQuestions(t, `
fields.uplink_mbps = {type = "number", max = 1000, max_age = "7d"}
fields.region = {type = "category", values = ["r0", "r2"]}
fields.ping_ms = {type = "number", min = 0}`)
	want := []string{
		"removes field loss",
		"removes model region_by_link",
		`adds field ping_ms: type = "number", min = 0`,
		`changes field region: values from ["r0", "r1"] to ["r0", "r2"]`,
		"changes field uplink_mbps: drops min = 0",
		`changes field uplink_mbps: sets max_age = "7d"`,
		"changes field uplink_mbps: max from 10000000 to 1000",
		`stored values of region become missing where they are "r1"`,
		"stored values of uplink_mbps become missing where they are above 1000 or older than 7d",
	}
	if got := Diff(old, revised); !slices.Equal(got, want) {
		t.Errorf("got\n%s", strings.Join(got, "\n"))
	}
	if got := Diff(old, old); got != nil {
		t.Errorf("equal questions differ by %q", got)
	}
}

func TestRemovalsMustBeAskedFor(t *testing.T) {
	f, key, _ := signedMesh(t)
	old := &Revision{Questions: mustQuestions(t, `
fields.a = {type = "number", by = ["c", "d"], histogram = [1], max = 5}
fields.b = {type = "number"}
fields.c = {type = "category", values = ["x", "24.10"]}
fields.d = {type = "category", values = ["y"]}
fields.e = {type = "number"}
models.m = {type = "naive_bayes", class = "c", categories = ["d"], bins = {a = [1]}}
models.n = {type = "naive_bayes", class = "c", categories = ["d"]}`)}
	revised := mustQuestions(t, `
fields.a = {type = "number", by = ["c"], max = 9}
fields.b = {type = "category", values = ["z"]}
fields.c = {type = "category", values = ["x", "w"]}
fields.d = {type = "category", values = ["y"]}
models.m = {type = "naive_bayes", class = "c", bins = {a = [2]}}`)
	all := []string{"a.histogram", "a.by.d", "b", "c.24.10", "e", "m.categories.d", "n"}
	if got := Removals(old.Questions, revised); !slices.Equal(got, all) {
		t.Errorf("got %q", got)
	}
	check := func(asked ...string) error {
		signed, err := f.Sign(key, 1, 1, revised, asked...)
		if err != nil {
			t.Fatal(err)
		}
		return CheckRemovals(old, signed.Questions, signed.Removes)
	}
	if err := errors.Join(check(all...), check("a", "b", "c", "e", "m", "n")); err != nil {
		t.Error(err)
	}
	for i, name := range all {
		wantError(t, check(slices.Delete(slices.Clone(all), i, i+1)...), "remove "+quote(name)+", which")
	}
}

func FuzzVerify(f *testing.F) {
	file, _, signed := signedMesh(f)
	f.Add(signed.Document)
	f.Fuzz(func(t *testing.T, document []byte) {
		if r, err := file.Verify(document); err == nil && r.Digest != signed.Digest {
			t.Fatalf("accepted %s", document)
		}
	})
}

func TestARevisionThatNamesNoMinGroupKeepsAStricterOneOfTheMeshFile(t *testing.T) {
	plain, key, _ := signedMesh(t)
	with := func(minGroup int) *File {
		f := *plain
		f.Revision = &Revision{Questions: plain.Revision.Questions.WithMinGroup(minGroup)}
		return &f
	}
	for _, c := range []struct{ signersFile, signed, routersFile, want int }{
		{3, 3, 5, 5}, {3, 3, 1, 3}, {3, 3, 3, 3}, // as earlier releases signed
		{5, 3, 5, 3}, {5, 1, 5, 1}, {3, 9, 5, 9},
	} {
		signed, err := with(c.signersFile).Sign(key, 1, 1, with(c.signed).Revision.Questions)
		if err != nil {
			t.Fatal(err)
		}
		if r, err := with(c.routersFile).Verify(signed.Document); err != nil || r.Questions.MinGroup() != c.want || r.Questions.AgreedMinGroup() != c.signed {
			t.Errorf("%+v gave %+v, %v", c, r, err)
		}
	}
	lowered, err := plain.Sign(key, 1, 1, plain.Revision.Questions, "min_group")
	if err != nil {
		t.Fatal(err)
	}
	if r, err := with(5).Verify(lowered.Document); err != nil || r.Questions.MinGroup() != DefaultMinGroup {
		t.Errorf("one that removes it gave %+v, %v", r, err)
	}
}
