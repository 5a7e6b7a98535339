package scenario

import (
	"bytes"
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

// MeshFile is the mesh file of a run: the reference mesh, with the plan's regions, epoch and turn.
func (p *Plan) MeshFile(key mesh.Key) []byte {
	var turn []byte
	if p.Turn > 0 {
		turn = fmt.Appendf(nil, "turn = %d\n", p.Turn)
	}
	text := mesh.Reference(p.Regions(), p.Epoch, key)
	number := []byte(`type = "number"`)
	if p.File.MaxAge > 0 {
		text = bytes.ReplaceAll(text, number, fmt.Appendf(nil, "%s\nmax_age = %q", number, p.Time(p.File.MaxAge).Round(time.Millisecond)))
	}
	if p.File.Figures {
		text = bytes.ReplaceAll(text, number, fmt.Appendf(nil, "%s\npercentiles = [%d, %d]\ntrim = %d", number, LowPercentile, HighPercentile, Trim))
		text = fmt.Appendf(text, "\n[models.%s]\ntype = 'linear'\ntarget = 'uplink_mbps'\nfeatures = ['loss']\n", RegressionName)
	}
	return append(turn, text...)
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
