package mesh

import (
	"strings"
	"testing"
)

func TestARevisionOverlooksOnlyARivalOfItsLineageThatItsSignerWasNotShown(t *testing.T) {
	f, key, _ := signedMesh(t)
	after := func(lineage string, number uint32, from int64) *Revision {
		r, err := f.SignAfter(lineage, key, number, from, f.Revision.Questions)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	rival, first := after("", 1, 1), after("", 1, 2)
	line := []*Revision{first}
	for len(line) < 2*maxLineage {
		line = append(line, after(line[len(line)-1].Lineage(nil), uint32(len(line)+1), 2))
	}
	for i, r := range line {
		if r.Overlooks(rival) != (i > 0 && i <= maxLineage) || r.Overlooks(first) || r.Overlooks(line[1]) {
			t.Errorf("revision %d has the lineage %q", r.Number, LineageIn(r.Document))
		}
	}
	answer := after(line[1].Lineage([]*Revision{rival}), 3, 2)
	if answer.Overlooks(rival) || after(answer.Lineage(nil), 4, 2).Overlooks(rival) || after("", 2, 2).Overlooks(rival) {
		t.Error("a loser that was shown, or a lineage that is unknown, is taken for an oversight")
	}
	if long := after(strings.Repeat("1:00000000 ", MaxDocumentBytes/10), 2, 2); !long.Overlooks(first) {
		t.Error("a lineage that has no room is not cut short")
	}
}

func TestADraftFromANodeOfAnEarlierReleaseNamesItsParentAndTheLosers(t *testing.T) {
	f, key, _ := signedMesh(t)
	after := func(lineage string, number uint32, from int64) (signed, shown *Revision) {
		signed, err := f.SignAfter(lineage, key, number, from, f.Revision.Questions)
		if err == nil {
			shown, err = ReadUnverified(signed.Document)
		}
		if err != nil {
			t.Fatal(err)
		}
		return signed, shown
	}
	parent, parentShown := after("", 1, 1)
	loser, loserShown := after("", 1, 2)
	unseen, _ := after("", 1, 3)
	next, _ := after(parentShown.Lineage([]*Revision{loserShown}), 2, 4)
	if !next.Overlooks(unseen) || next.Overlooks(loser) || next.Overlooks(parent) {
		t.Errorf("its lineage is %q", LineageIn(next.Document))
	}
}
