package daemon

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
)

func TestOfTheTwoCopiesOfJoinTheLaterStands(t *testing.T) {
	d := Daemon{cfg: Config{Mesh: &mesh.File{Name: "m"}}}
	state := func(join string, owed time.Duration, tag uint32) saving.State {
		s := saving.State{Join: []string{join}}
		s.Budget.Owed, s.Origin.Tag = owed, tag
		return s
	}
	kept := keptJoin{}.next("m", []string{"second"}, state("first", 1, 0))
	for name, c := range map[string]struct {
		onDisk saving.State
		want   string
	}{
		"the state is as it was":             {state("first", 1, 0), "second"},
		"this program's copy lags":           {state("third", 2, 7), "second"},
		"an earlier release took another":    {state("third", 2, 0), "third"},
		"an earlier release took the former": {state("first", 2, 0), "first"},
	} {
		if got := d.joinFrom(folder{join: kept, state: c.onDisk}, c.onDisk); !slices.Equal(got, []string{c.want}) {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}
