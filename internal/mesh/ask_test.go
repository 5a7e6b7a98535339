package mesh

import (
	"strings"
	"testing"
	"time"
)

func TestASignedQuestionSurvivesEditorsAndNothingElse(t *testing.T) {
	key, f := NewSigningKey(), &File{Name: "test"}
	f.Signers = append(f.Signers, key.Signer())
	ask, err := f.SignAsk(key, `count where model = "é \"x\""`, nil, time.Minute, time.Unix(99, 0))
	if err != nil {
		t.Fatal(err)
	}
	document := string(ask.Document)
	saved, err := f.VerifyAsk([]byte("\ufeff\n" + strings.ReplaceAll(document, "\n", " \r\n")))
	if err != nil || string(saved.Document) != document || saved.Text != `count where model = "é \"x\""` || saved.For != time.Minute {
		t.Errorf("got %+v, %v", saved, err)
	}
	for cause, c := range map[string]struct {
		file     *File
		document string
	}{
		"not signed":   {f, "count"},
		"was changed":  {f, strings.Replace(document, "60000", "90000", 1)},
		"not among":    {&File{Name: f.Name}, document},
		"for the mesh": {&File{Name: "other", Signers: f.Signers}, document},
	} {
		if _, err := c.file.VerifyAsk([]byte(c.document)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	if _, err := f.SignAsk(key, "count", nil, MaxAskFor+time.Second, time.Time{}); err == nil {
		t.Error("a question may outlast the limit")
	}
}
