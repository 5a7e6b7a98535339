package durability

import (
	"os/exec"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// service runs a node as systemd does for a dynamic user, on mounts that the machine's changes do not reach.
// The shell is the machine's first process. It prints whether each change of the record was confirmed.
const service = `
ip link set lo up
mkdir first second data client
mount -t tmpfs none first; mount -t tmpfs none second; mount --bind first data
unshare --mount "$0" node --mesh "$1" --data data --listen 127.0.0.1:7440 2>log &
for _ in $(seq 400); do "$0" status >/dev/null 2>&1 && cp data/token client && break; sleep 0.05; done
change() { if "$0" record set loss=0.5 --data client >/dev/null 2>why; then echo confirmed; else grep -q 'unmounted or replaced' why && echo refused; fi; }
change
mount -t tmpfs none second; change
umount data; change
mount --bind first data; change
umount data; mount --bind second data; change
`

func TestAServiceWithItsOwnMountsConfirmsNothingOnADiskThatTheMachineHasLeft(t *testing.T) {
	t.Parallel()
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "ip")
	cmd := exec.CommandContext(t.Context(), testenv.NeedProgram(t, "unshare"), "--net", "--pid", "--mount-proc", "--kill-child",
		"sh", "-ec", service, testenv.Tidepool(t), newMesh(t).path)
	cmd.Dir = t.TempDir()
	out, err := cmd.CombinedOutput()
	if got, want := strings.Join(strings.Fields(string(out)), " "), "confirmed confirmed refused confirmed refused"; err != nil || got != want {
		t.Errorf("got %q (%v), want %q", got, err, want)
	}
}
