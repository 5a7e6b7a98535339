package cli

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// offlineSigner signs away from any node, for a mesh whose file has some questions.
type offlineSigner struct {
	t    *testing.T
	file *mesh.File
}

func latencyIn(unit string) string {
	return strings.TrimSuffix("[fields.latency]\ntype = 'number'\nunit = '"+unit+"'", "unit = ''") + "\n"
}

func newOfflineSigner(t *testing.T, questions string) offlineSigner {
	t.Helper()
	t.Chdir(t.TempDir())
	runCommand(t, "init")
	text, err := os.ReadFile("mesh.toml")
	err = errors.Join(err, os.WriteFile("mesh.toml", append(text, questions...), 0o600))
	file, loadErr := mesh.Load("mesh.toml")
	if err := errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	return offlineSigner{t, file}
}

// sign returns nil and the reason if the command refuses.
func (s offlineSigner) sign(draft, number string) (*mesh.Revision, string) {
	s.t.Helper()
	var out, notes strings.Builder
	args := []string{"revision", "sign", "-", "--number", number, "--from-epoch", "9"}
	if Run(s.t.Context(), Env{Stdin: strings.NewReader(draft), Stdout: &out, Stderr: &notes}, args) != ExitOK {
		return nil, notes.String()
	}
	r, err := s.file.Verify([]byte(out.String()))
	if err != nil {
		s.t.Fatal(err)
	}
	return r, notes.String()
}

// shownByOlderNode is this release's `revision show` for a node of b1624841, whose status has no lineage.
func (s offlineSigner) shownByOlderNode(newest *mesh.Revision) string {
	s.t.Helper()
	numbers := tidepool.Revisions{Active: newest.Number, Newest: newest.Number}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{
			"/v1/status":    tidepool.Status{Joined: true, Revision: numbers},
			"/v1/questions": tidepool.Questions{Text: newest.Questions.Text()},
			"/v1/revision":  tidepool.RevisionReply{Revisions: numbers, Document: string(newest.Document)},
		}[r.URL.Path])
	}))
	defer node.Close()
	draft, code := runCommand(s.t, "revision", "show", "--http", node.URL)
	if code != ExitOK {
		s.t.Fatal(draft)
	}
	return draft
}

func TestSigningRefusesAnotherUnitForAName(t *testing.T) {
	s := newOfflineSigner(t, "")
	added, _ := s.sign(latencyIn("ms"), "1")
	shown := s.shownByOlderNode(added)
	header, _, _ := strings.Cut(shown, "[fields.")
	removed, _ := s.sign(header+"[fields.other]\ntype = 'number'\n", "2")
	later, _, _ := strings.Cut(s.shownByOlderNode(removed), "[fields.")
	for name, c := range map[string]struct{ draft, refusal string }{
		"the same unit":          {shown, ""},
		"a new name":             {shown + "[fields.latency_s]\ntype = 'number'\nunit = 's'\n", ""},
		"a name that comes back": {later + latencyIn("ms"), ""},
		"another unit":           {header + latencyIn("s"), "latency from ms to s"},
		"no unit":                {header + latencyIn(""), "latency from ms to none"},
		"a first unit":           {later + "[fields.other]\ntype = 'number'\nunit = 's'\n", "other from none to s"},
		"a removed name":         {later + latencyIn("s"), "latency from ms to s"},
		"the file's, by hand":    {"[fields.loss]\ntype = 'number'\nunit = '%'\n", "loss from a fraction (min = 0 and max = 1) to %"},
	} {
		r, said := s.sign(c.draft, "3")
		explained := strings.Contains(said, c.refusal) && strings.Contains(said, "add a field")
		if (r == nil) != (c.refusal != "") || r == nil && !explained {
			t.Errorf("%s: signed %+v: %s", name, r, said)
		}
	}
}

func TestAUnitThatAnEarlierReleaseChangedIsTheOneToKeep(t *testing.T) {
	s := newOfflineSigner(t, latencyIn("ms"))
	key, err := readSigningKey("signing.key")
	inSeconds, parseErr := mesh.ParseQuestions([]byte(latencyIn("s")))
	if err := errors.Join(err, parseErr); err != nil {
		t.Fatal(err)
	}
	changed, err := s.file.Sign(key, 1, 1, inSeconds)
	if err != nil {
		t.Fatal(err)
	}
	shown := s.shownByOlderNode(changed)
	if r, said := s.sign(shown, "2"); r == nil {
		t.Error("the present unit is refused:", said)
	}
	if r, _ := s.sign(strings.Replace(shown, `"s"`, `"ms"`, 1), "2"); r != nil {
		t.Error("the mesh file's unit has come back")
	}
	if _, said := s.sign(latencyIn("s"), "2"); !strings.Contains(said, "tidepool revision show") {
		t.Error("a draft that lists no units gets:", said)
	}
}
