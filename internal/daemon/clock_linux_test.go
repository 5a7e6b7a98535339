package daemon

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The rows are a real kernel's answers.
func TestAClockIsSteeredFromATimeServicesFirstCorrectionUntilItIsSet(t *testing.T) {
	const polled = unix.STA_PLL | unix.STA_FREQHOLD
	for name, c := range map[string]struct {
		state int
		clock unix.Timex
		want  bool
	}{
		"at boot":                        {unix.TIME_ERROR, unix.Timex{Status: unix.STA_UNSYNC}, false},
		"synchronised":                   {unix.TIME_OK, unix.Timex{Status: unix.STA_PLL}, true},
		"between the polls of BusyBox's": {unix.TIME_ERROR, unix.Timex{Status: polled | unix.STA_UNSYNC, Offset: -263}, true},
		"then set by hand":               {unix.TIME_ERROR, unix.Timex{Status: polled | unix.STA_UNSYNC}, false},
	} {
		if got := isSteered(c.state, &c.clock); got != c.want {
			t.Errorf("%s: steered is %v", name, got)
		}
	}
}
