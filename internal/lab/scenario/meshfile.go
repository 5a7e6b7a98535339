package scenario

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// What File.Figures adds.
const (
	LowPercentile  = 10
	HighPercentile = 95
	Trim           = 10
	RegressionName = "uplink_by_loss"
)

// Settings are the mesh file's keys that a run may set. Zero values leave them out.
type Settings struct {
	Engine mesh.Engine
	Step   time.Duration
	// Turn has one able router in this many mix in each pass.
	Turn int
}

// Apply replaces the settings with those that are set in some others.
func (s *Settings) Apply(over Settings) {
	*s = Settings{cmp.Or(over.Engine, s.Engine), cmp.Or(over.Step, s.Step), cmp.Or(over.Turn, s.Turn)}
}

func (s *Settings) text() (text []byte) {
	if s.Engine != mesh.Mixers {
		text = fmt.Appendf(text, "engine = %q\n", s.Engine)
	}
	if s.Step != 0 {
		text = fmt.Appendf(text, "step = %q\n", s.Step)
	}
	if s.Turn > 0 {
		text = fmt.Appendf(text, "turn = %d\n", s.Turn)
	}
	return text
}

// MeshFile is the mesh file of a run: the reference mesh, with the plan's regions, epoch and settings.
func (p *Plan) MeshFile(key mesh.Key) []byte {
	text := mesh.Reference(p.Regions(), p.Epoch, key)
	number := []byte(`type = "number"`)
	if p.File.MaxAge > 0 {
		text = bytes.ReplaceAll(text, number, fmt.Appendf(nil, "%s\nmax_age = %q", number, p.Time(p.File.MaxAge).Round(time.Millisecond)))
	}
	if p.File.Figures {
		text = bytes.ReplaceAll(text, number, fmt.Appendf(nil, "%s\npercentiles = [%d, %d]\ntrim = %d", number, LowPercentile, HighPercentile, Trim))
		text = fmt.Appendf(text, "\n[models.%s]\ntype = 'linear'\ntarget = 'uplink_mbps'\nfeatures = ['loss']\n", RegressionName)
	}
	return append(p.text(), text...)
}

// OtherRevision makes what an OddOtherRevision router starts with: the run's mesh file with a signer
// that no other router trusts, and that signer's revision, in force from the first. It widens one range.
func OtherRevision(meshFile []byte) (ownFile []byte, revision *mesh.Revision, err error) {
	key := mesh.NewSigningKey()
	ownFile = fmt.Appendf(nil, "signers = [%q]\n%s", mesh.FormatSigner(key.Signer()), meshFile)
	file, err := mesh.Parse(ownFile)
	if err != nil {
		return nil, nil, err
	}
	questions, err := mesh.ParseQuestions(bytes.Replace(meshFile, []byte("10_000_000"), []byte("20_000_000"), 1))
	if err != nil {
		return nil, nil, err
	}
	revision, err = file.Sign(key, 1, 0, questions)
	return ownFile, revision, err
}
