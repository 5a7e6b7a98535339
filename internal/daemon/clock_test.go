package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func TestClockFaults(t *testing.T) {
	path := filepath.Join(t.TempDir(), "offset")
	t.Setenv(ClockFaultVariable, path)
	c := newClock()
	for offset, wantSet := range map[time.Duration]bool{0: true, 90_000 * time.Hour: true, -time.Since(time.Unix(0, 0)): false} {
		if err := os.WriteFile(path, []byte(offset.String()+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		before := time.Now()
		got, set := c.wall()
		if unshifted := got.Add(-offset); set != wantSet || unshifted.Before(before) || unshifted.After(time.Now()) {
			t.Errorf("offset %v: %v, set %v", offset, got, set)
		}
	}
}

func TestADriftingClockGainsOnBothReadings(t *testing.T) {
	t.Setenv(ClockFaultVariable, filepath.Join(t.TempDir(), "absent"))
	t.Setenv(ClockDriftVariable, "0.1")
	c := newClock()
	c.started -= 10 * time.Hour
	wall, _ := c.wall()
	if ran, ahead := c.now().Round(time.Minute), time.Until(wall).Round(time.Minute); ran != 11*time.Hour || ahead != time.Hour {
		t.Errorf("after 10 hours it has counted %v, and its wall time is %v ahead", ran, ahead)
	}
	if got := c.trueTime(11 * time.Second).Round(time.Millisecond); got != 10*time.Second {
		t.Errorf("11 of its seconds take %v", got)
	}
}

func TestOnlyASynchronisedClockThatAgreesConfirmsMeshTime(t *testing.T) {
	d := Daemon{cfg: Config{Mesh: &mesh.File{Epoch: time.Hour}}, clock: clock{faultFile: filepath.Join(t.TempDir(), "offset")}}
	for text, want := range map[string]bool{"0s": false, "0s synchronised": true, "1h synchronised": false} {
		if err := os.WriteFile(d.clock.faultFile, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := d.confirms(time.Now()); got != want {
			t.Errorf("with %q it confirms: %v", text, got)
		}
	}
}
