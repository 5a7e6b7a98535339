package packaging

import (
	"fmt"
	"regexp"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// avoids only reads a unit: what its settings do shows under a running systemd alone.
func avoids(t *testing.T, unit, settings string) error {
	text := run(t, "cat", script(t, "debian/"+unit))
	if found := regexp.MustCompile(`(?m)^(` + settings + `).*`).FindString(text); found != "" {
		return fmt.Errorf("%s has %s", unit, found)
	}
	return nil
}

func TestUnitsNeedNoWritableDiskToStart(t *testing.T) {
	for _, unit := range []string{"tidepool.service", "tidepool-feed.service"} {
		check(t, avoids(t, unit, `PrivateDevices=`))
	}
}

func TestTheNodesUnitHasNoMountThatOutlivesItsDisk(t *testing.T) {
	testenv.KnownBug(t, 790, avoids(t, "tidepool.service", `StateDirectory=|\w+Paths=.*/var/lib/tidepool`))
}

func TestTheNodesUnitHasNoMountThatStaysReadOnly(t *testing.T) {
	testenv.KnownBug(t, 795, avoids(t, "tidepool.service", `StateDirectory=|ReadWritePaths=`))
}
