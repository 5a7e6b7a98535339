package daemon

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
)

func TestOfTheTwoCopiesOfJoinTheLaterStands(t *testing.T) {
	d := Daemon{cfg: Config{Mesh: &mesh.File{Name: "m"}}}
	f := folder{join: keptJoin{}.next("m", []string{"second"}, []string{"first"})}
	for inState, want := range map[string]string{"first": "second", "second": "second", "third": "third"} {
		if got := d.joinFrom(f, saving.State{Join: []string{inState}}); !slices.Equal(got, []string{want}) {
			t.Errorf("with %s in the state: got %v, want %s", inState, got, want)
		}
	}
}
