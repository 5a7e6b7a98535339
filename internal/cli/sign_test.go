package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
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
func (s offlineSigner) sign(draft, number string, flags ...string) (*mesh.Revision, string) {
	s.t.Helper()
	var out, notes strings.Builder
	args := append([]string{"revision", "sign", "-", "--number", number, "--from-epoch", "9"}, flags...)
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
func (s offlineSigner) shownByOlderNode(inForce, newest *mesh.Revision, losers ...tidepool.Conflict) string {
	s.t.Helper()
	numbers := tidepool.Revisions{Active: inForce.Number, Newest: newest.Number}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(map[string]any{
			"/v1/status":    tidepool.Status{Joined: true, Revision: numbers},
			"/v1/questions": tidepool.Questions{Text: inForce.Questions.Text()},
			"/v1/revision":  tidepool.RevisionReply{Revisions: numbers, Document: string(newest.Document), Conflicts: losers},
		}[r.URL.Path])
	}))
	defer node.Close()
	draft, code := runCommand(s.t, "revision", "show", "--http", node.URL)
	if code != ExitOK {
		s.t.Fatal(draft)
	}
	return draft
}

// oldNumberCounts is for one that an earlier release stored before a revision, on a router that is upgraded under that.
func (s offlineSigner) oldNumberCounts(r *mesh.Revision) bool {
	course := mesh.Course{Revisions: []*mesh.Revision{s.file.Revision, r}}
	return r.Questions.Current(mesh.NewRecord(map[string]mesh.Value{"latency": mesh.Number(25)}).PlacedBy(course), time.Time{}).Has("latency")
}

func TestAVouchForUnitsHidesNoChangeThatANodeCanShow(t *testing.T) {
	s := newOfflineSigner(t, "")
	second, _ := s.sign(latencyIn("ms"), "2")
	inSeconds, _ := s.sign(latencyIn("s"), "3")
	rival, _ := s.sign(latencyIn("s"), "2")
	shown := s.shownByOlderNode(second, second)
	for name, c := range map[string]struct {
		draft, number   string
		refused, counts bool
	}{
		"the same units":             {draft: shown, number: "3", counts: true},
		"a change":                   {draft: strings.Replace(shown, `"ms"`, `"s"`, 1), number: "3"},
		"a change that waits":        {draft: s.shownByOlderNode(second, inSeconds), number: "4"},
		"a loser with another unit":  {draft: s.shownByOlderNode(second, second, tidepool.Conflict{Document: string(rival.Document)}), number: "3"},
		"a draft that b1624841 made": {draft: followsPrefix + "2\n" + latencyIn("s"), number: "3", refused: true},
		"a skipped number":           {draft: shown, number: "4", refused: true},
	} {
		r, said := s.sign(c.draft, c.number, "--same-units")
		if (r == nil) != c.refused || r == nil && !strings.Contains(said, "could hide a change") || r != nil && s.oldNumberCounts(r) != c.counts {
			t.Errorf("%s: signed %+v: %s", name, r, said)
		}
	}
}

func (s offlineSigner) vouched() *mesh.Revision {
	second, _ := s.sign(latencyIn("ms"), "2")
	third, _ := s.sign(s.shownByOlderNode(second, second), "3", "--same-units")
	return third
}

func TestAVouchOutlastsADraftFromAnOlderNode(t *testing.T) {
	s := newOfflineSigner(t, "")
	third := s.vouched()
	if fourth, said := s.sign(s.shownByOlderNode(third, third), "4"); !s.oldNumberCounts(fourth) {
		t.Error("the number is missing:", said)
	}
}

func TestOpenAVouchOutlastsADraftThatTheLastReleaseHasPrinted(t *testing.T) {
	s := newOfflineSigner(t, "")
	var failure error
	if fourth, _ := s.sign(followsPrefix+"3\n"+s.vouched().Questions.Text(), "4"); !s.oldNumberCounts(fourth) {
		failure = errors.New("the number is missing")
	}
	testenv.KnownBug(t, 2781, failure)
}

func TestADraftFromAnOlderNodeDoesNotPassAReturningUnitForTheFirst(t *testing.T) {
	s := newOfflineSigner(t, latencyIn("s"))
	first, _ := s.sign(latencyIn(""), "1")
	second, _ := s.sign(s.shownByOlderNode(first, first)+"unit = 's'\n", "2")
	if len(second.DoubtfulFirstUnits(first.Questions)) != 1 {
		t.Errorf("signed %s", second.Document)
	}
}

// The mesh answers in ms only if the second revision applies after the first.
func TestAVouchCoversAFirstUnitOnlyIfThatWasOvertaken(t *testing.T) {
	for name, c := range map[string]struct {
		file      string
		revisions [][2]string // each one's unit and first epoch
		counts    bool
	}{
		"from one epoch":               {"", [][2]string{{"ms", "100"}, {"s", "100"}}, true},
		"two at once":                  {"", [][2]string{{"us", "100"}, {"ms", "120"}, {"s", "90"}}, true},
		"from a later epoch":           {"", [][2]string{{"ms", "100"}, {"s", "101"}}, false},
		"only its repeat is overtaken": {"", [][2]string{{"ms", "100"}, {"ms", "200"}, {"s", "150"}}, false},
		"the mesh file has it too":     {"ms", [][2]string{{"ms", "100"}, {"s", "100"}}, false},
	} {
		s, lineage := newOfflineSigner(t, latencyIn(c.file)), ""
		for i, r := range c.revisions {
			signed, said := s.sign(lineage+latencyIn(r[0]), fmt.Sprint(i+1), "--from-epoch", r[1])
			if signed == nil || i > 0 && r[0] == "s" && s.oldNumberCounts(signed) {
				t.Fatalf("%s: revision %d needs no vouch: %s", name, i+1, said)
			}
			lineage = mesh.LineageLine(signed.Lineage(nil))
		}
		if vouching, _ := s.sign(lineage+latencyIn("s"), fmt.Sprint(len(c.revisions)+1), "--from-epoch", "300", "--same-units"); s.oldNumberCounts(vouching) != c.counts {
			t.Errorf("%s: the number counts: %v", name, !c.counts)
		}
	}
}
