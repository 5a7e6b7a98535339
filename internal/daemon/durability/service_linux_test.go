package durability

import (
	"errors"
	"os/exec"
	"path/filepath"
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

// lateStart gives the node its own mount of the folder as systemd does, and changes the machine's mounts before the node runs.
const lateStart = `
ip link set lo up
mkdir first second private
mount -t tmpfs none first; mount -t tmpfs none second
start() {
	unshare --mount sh -ec 'mount --bind private/data first/given; mount -t tmpfs none private; mkdir private/data; mount --move first/given private/data
		nsenter --mount=/proc/1/ns/mnt sh -ec "cd $PWD; $2"
		STATE_DIRECTORY=$PWD/private/data exec "$0" node --mesh "$1" --data private/data --listen 127.0.0.1:7440' "$0" "$mesh" "$1" 2>log &
	while kill -0 $! 2>/dev/null && ! "$0" status >/dev/null 2>&1; do sleep 0.05; done
	if kill $! 2>/dev/null; then echo runs; else grep -q 'unmounted or replaced' log && echo ends || cat log; fi
	wait
}
mesh=$1; mkdir first/given private/data
`

const lateChanges = `
start true
start 'mount -t tmpfs none private/data'
start true
start 'umount private/data'
mount --bind second private/data
start true
start 'umount private/data; mount --bind first private/data'
umount private/data; rm -r private/data; ln -s ../second private/data
start true
rm private/data; mkdir private/data; mount -t tmpfs none private/data; mount -t tmpfs none private; mkdir private/data
start true
`

// asMachine runs a script as a machine's first process, and returns the words that it prints.
func asMachine(t *testing.T, script string) string {
	t.Helper()
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "ip")
	cmd := exec.CommandContext(t.Context(), testenv.NeedProgram(t, "unshare"), "--net", "--pid", "--mount-proc", "--kill-child",
		"sh", "-ec", script, testenv.Tidepool(t), newMesh(t).path)
	cmd.Dir = t.TempDir()
	cmd.Env = append(cmd.Environ(), "XDG_STATE_HOME="+cmd.Dir, "PACKAGING="+filepath.Join(testenv.Root(t), "packaging"))
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Errorf("the script failed: %v", err)
	}
	return strings.Join(strings.Fields(string(out)), " ")
}

func TestAServiceWithItsOwnMountsConfirmsNothingOnADiskThatTheMachineHasLeft(t *testing.T) {
	t.Parallel()
	if got, want := asMachine(t, service), "confirmed confirmed refused confirmed refused"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAServiceDoesNotStartOnADiskThatTheMachineHasJustLeft(t *testing.T) {
	t.Parallel()
	testenv.NeedProgram(t, "nsenter")
	if got, want := asMachine(t, lateStart+lateChanges), "runs ends runs ends runs ends runs runs"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Without the unit's table of mounts this looks like a link to the folder, with which the node must run.
func TestAServiceDoesNotStartOnABindMountThatWasJustUndone(t *testing.T) {
	t.Parallel()
	testenv.NeedProgram(t, "nsenter")
	const changes = `
export CREDENTIALS_DIRECTORY=$PWD
byUnit() { cat /proc/1/mountinfo >mounts; start "$1"; }
mount --bind second private/data; byUnit true
byUnit 'mount -t tmpfs none first'; umount first
byUnit 'umount private/data'
mount --bind second private; mkdir private/data; byUnit 'umount private; mount --bind first private'
umount private; rm -r private/data; ln -s ../second private/data; byUnit true
`
	if got, want := asMachine(t, lateStart+changes), "runs runs ends ends runs"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// replacedDisks has the package's watcher look once after each change of the machine's mounts.
const replacedDisks = `
mkdir first second data bin; touch data/token
mount -t tmpfs none first; mount -t tmpfs none second; touch first/token; mount --bind first data
mkfifo ready turn; printf '#!/bin/sh\necho waits >turn; read _ <turn' >bin/sleep; chmod +x bin/sleep
unshare --mount sh -c 'echo >ready; exec sleep 600' & service=$!; read _ <ready
{ PATH=$PWD/bin:$PATH sh "$PACKAGING/debian/follow-disk" "$PWD/data" $service; while echo ends >turn; do read _ <turn; done; } &
look() { echo >turn; cat turn; }
cat turn
umount data; look
mount --bind first data; look
umount data; mount --bind second data; look
cp first/token second; look
kill -9 $service 2>/dev/null || true; wait $service 2>/dev/null || echo $?
`

func TestAServiceWithItsOwnMountsIsEndedOnlyForAnotherDiskWithANodesFiles(t *testing.T) {
	t.Parallel()
	testenv.NeedProgram(t, "findmnt")
	if got, want := asMachine(t, replacedDisks), "waits waits waits waits ends 143"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// foreignDisk mounts a data disk of another user over the folder of a running node, which must end so that its service mends the owner.
const foreignDisk = `
ip link set lo up
mount -t tmpfs -o mode=755 none /mnt; cp "$0" "$1" /mnt; cd /mnt; chmod a+r *; install -d -o 4242 data
setpriv --reuid 4242 ./"${0##*/}" node --mesh mesh.toml --data data --listen 127.0.0.1:7440 2>log &
until "$0" status >/dev/null 2>&1; do kill -0 $!; sleep 0.05; done
mount -t tmpfs -o uid=4343,mode=700 none data; cp log data/token
for _ in $(seq 600); do kill -0 $! 2>/dev/null || { echo ends; exit; }; sleep 0.05; done
`

func TestAServiceEndsForADiskThatIsClosedToIt(t *testing.T) {
	t.Parallel()
	testenv.NeedProgram(t, "setpriv")
	if got := asMachine(t, foreignDisk); got != "ends" {
		t.Errorf("got %q", got)
	}
}

// bootWithoutDisk prints whether the node withholds everything, as its data disk comes and goes.
const bootWithoutDisk = `
ip link set lo up
mount -t tmpfs none /etc; mkdir 'usb stick' disk
start() {
	"$0" node --mesh "$mesh" --data 'usb stick/data' --listen 127.0.0.1:7440 --record '{"loss": 0.5}' 2>log &
	until "$0" privacy --json >settings 2>/dev/null; do kill -0 $!; sleep 0.05; done
	if grep -q '"lost":true' settings; then echo withholds; else echo shares; fi
	"$@" >/dev/null
	kill $!; wait
}
mesh=$1
`

const declaredDisks = `
printf '%s\n' "#LABEL=old $PWD/usb\\040stick ext4 nofail" "LABEL=other $PWD/usb ext4 nofail" 'LABEL=root / ext4 nofail' >/etc/fstab
start
printf '%s\n' "LABEL=data $PWD/usb\\040stick/ ext4 defaults,nofail 0 2" >>/etc/fstab
start
mount --bind disk 'usb stick'; start
umount 'usb stick'; start
rm /etc/fstab; mkdir -p /etc/systemd/system/local-fs.target.wants; cd /etc/systemd/system
printf '[Mount]\nWhere = %s\n' "$OLDPWD/usb stick" >stick.mount; cd - >/dev/null; start
ln -s ../stick.mount /etc/systemd/system/local-fs.target.wants/; start
mv /etc/systemd/system/local-fs.target.wants /etc/systemd/system/local-fs.target.requires; start
rm -r /etc/systemd; ln -s 'usb stick' link; echo "LABEL=data $PWD/link ext4 _netdev" >/etc/fstab; start
mount --bind disk link; start
`

func TestANodeThatBootsWithoutItsDataDiskSharesNothing(t *testing.T) {
	t.Parallel()
	if got, want := asMachine(t, bootWithoutDisk+declaredDisks), "shares withholds shares withholds shares withholds withholds withholds shares"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// scriptedDisk has the member withhold a value on a disk that no table names.
const scriptedDisk = `
mount --bind disk 'usb stick'; start; umount 'usb stick'; start; mount --bind disk 'usb stick'
start "$0" privacy withhold loss --data 'usb stick/data'
umount 'usb stick'; start
`

func TestANodeThatBootsWithoutADiskThatAScriptMountsSharesNothing(t *testing.T) {
	t.Parallel()
	const upgraded = "rm -r tidepool; mount --bind disk 'usb stick'; start; umount 'usb stick'; start"
	if got, want := asMachine(t, bootWithoutDisk+scriptedDisk+upgraded), "shares shares shares withholds shares withholds"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// With nothing written outside the disk, the machine is the same as a new router's.
func TestOpenANodeThatCanWriteOnlyToItsMissingDiskSharesNothing(t *testing.T) {
	t.Parallel()
	var failure error
	if asMachine(t, bootWithoutDisk+"mkdir tidepool; mount -t tmpfs -o ro none tidepool"+scriptedDisk) == "shares shares shares shares" {
		failure = errors.New("it shares what the settings on its disk withhold")
	}
	testenv.KnownBug(t, 2580, failure)
}
