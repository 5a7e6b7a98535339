package daemon

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/engine"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/sleep"
	"tidepool.example/tidepool/internal/store"
)

// firstReread is the wait after a first failed read. It doubles, up to the keeper's period.
const firstReread = 10 * time.Millisecond

// folder is what a node must know of its disk before it takes part. Without any one of these it could hand in
// a record that is not its own or a withheld value, accept a retired key, ask withdrawn questions, or take itself for the whole mesh.
// See canGoOn for a file that stays unreadable.
type folder struct {
	keys        savedRing
	keysFound   store.Found
	state       saving.State
	stateFound  store.Found
	record      mesh.StoredRecord
	recordFound store.Found
	privacy     mesh.Privacy
	revisions   shelved
	join        keptJoin
	word        storedWord
}

// ofMesh is the content of a file that means nothing once the router has been moved to another mesh.
type ofMesh[T any] struct {
	Mesh  string `json:"mesh"`
	Value T      `json:"value"`
}

// readFolder reports whether it could read all.
func (d *Daemon) readFolder() (f folder, complete bool) {
	f.keys, f.keysFound = readKeys(d.store, d.cfg.Mesh)
	var privacy, revisions, join, word store.Found
	f.state, f.stateFound = store.Load[saving.State](d.store, store.State)
	f.record, f.recordFound = store.Load[mesh.StoredRecord](d.store, store.Record)
	f.privacy, privacy = readPrivacy(d.store)
	f.revisions, revisions = store.Load[shelved](d.store, store.Revisions)
	f.join, join = store.Load[keptJoin](d.store, store.Join)
	f.word, word = store.Load[storedWord](d.store, store.Word)
	if f.join.Mesh == d.cfg.Mesh.Identity() && d.store.Troubled(store.State) {
		f.state.Join = f.join.Value // the state's may be of an earlier version
	}
	if d.store.Outdated(store.State) {
		f.state = f.state.Uncounted()
	}
	return f, !slices.Contains([]store.Found{f.keysFound, f.stateFound, f.recordFound, privacy, revisions, join, word}, store.Unread)
}

// newEngine starts the one that the mesh file names.
func (d *Daemon) newEngine(cfg protocol.Config, now protocol.Instant) protocol.Engine {
	if d.cfg.Mesh.Engine == mesh.Seats {
		return engine.New(cfg, host{d}, now)
	}
	return protocol.New(cfg, host{d}, now)
}

// standBy gives the daemon a node that sends nothing and refuses every epoch, until begin replaces it.
func (d *Daemon) standBy() {
	now := d.clock.now()
	d.watchdog.lastRan = now
	d.node = d.newEngine(protocol.Config{
		ID: d.wire.box.ID(), Epoch: d.cfg.Mesh.Epoch, Step: d.cfg.Mesh.Schedule().Step, Revisions: []*mesh.Revision{d.cfg.Mesh.Revision},
		Seeds: []netip.AddrPort{neverAnswers},
	}, now)
}

// begin starts the node from what its disk held.
func (d *Daemon) begin(f folder) error {
	file := d.cfg.Mesh
	keys, err := d.startingKeys(f.keys.Keyring, f.keysFound)
	if err != nil {
		return err
	}
	state := f.state.For(file)
	f.revisions = d.ownRevisions(f)
	join := d.joinFrom(f, state)
	contacts, err := parseSeeds(slices.Concat(file.Contacts, join))
	if err != nil {
		return err
	}
	for i, contact := range join {
		contacts[len(file.Contacts)+i].private = !slices.Contains(file.Contacts, contact)
	}
	revisions := d.verified(slices.Concat(state.Revisions, f.revisions.Documents))
	state.Begun = slices.Concat(state.Begun, f.revisions.Begun)
	lost := d.verified(f.revisions.Conflicts)[1:]
	state.Answered = f.revisions.Answered
	f.record = d.upgradedRecord(f.record, slices.Concat(state.Revisions, f.revisions.Documents, f.revisions.Conflicts))
	record, err := d.firstRecord(f, revisions, len(contacts) > 0)
	if err != nil {
		return err
	}
	d.keepJoin(f.join, join, f.state)
	d.cfg.Join = join
	d.keepKeys(f.keys)
	d.keptRevisions, d.newcomer = f.revisions, state.Memory.Count == 0
	d.saver = saving.New(state, d.store.Troubled(store.State), d.clock.now(), func(s saving.State) error {
		s.Mesh, s.Lived = file.Identity(), d.life.latest
		return d.store.Append(store.State, s)
	})
	if f.state.Mesh != file.Identity() {
		d.movedFrom = f.state.Mesh
	}
	d.loadHistory()

	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.clock.now()
	d.watchdog.lastRan = now
	d.keys, d.seeds, d.record, d.privacy = keys, contacts, record, f.privacy
	d.conflicts, d.lastHeld = lost, revisions
	d.wire.box.SetKeys(keys.Keys)
	d.wire.muted = f.keys.undecided
	d.resumeStopwatch()
	d.node = d.newEngine(protocol.Config{
		ID:           d.wire.box.ID(),
		Epoch:        file.Epoch,
		Step:         file.Schedule().Step,
		Turn:         file.Turn,
		Revisions:    revisions,
		Verify:       file.Verify,
		VerifyAsk:    file.VerifyAsk,
		Record:       f.privacy.Shared(d.live.Over(record)),
		Seeds:        contacts.addresses(),
		PrivateSeeds: contacts.private(),
		Founding:     d.keptJoin.Founding,
		Saved:        state.Saved,
		Folder:       d.folderID(),
		KeepResults:  api.KeptResults(file.Schedule()),
		Stopwatch:    d.timing.watch,
	}, now)
	d.node.SetPort(d.PeerAddr().Port())
	if f.word.Mesh == file.Identity() {
		d.resumeWord(now, f.word)
	}
	d.life = life{state.Lived, state.Lived, d.historySaver.OnDisk.At}
	d.noteLife(now)
	d.begun.Store(true)
	d.wake(now, now)
	return nil
}

// joinFrom is the last --join given. Earlier programs kept it only in the state.
func (d *Daemon) joinFrom(f folder, state saving.State) []string {
	switch {
	case slices.Equal(d.cfg.Join, []string{NoJoin}):
		return nil
	case len(d.cfg.Join) > 0:
		return d.cfg.Join
	case f.join.Mesh == d.cfg.Mesh.Identity() && !f.join.behind(f.state):
		return f.join.Value
	}
	return state.Join
}

// tryToBegin begins if the folder can be read. Its errors are for an operator to mend.
func (d *Daemon) tryToBegin() error {
	condition := d.store.Survey()
	if condition == store.HalfRestored {
		return store.ErrHalfRestored
	}
	if condition == store.Unknown {
		return nil
	}
	f, complete := d.readFolder()
	if !complete && (condition == store.Image || !d.canGoOn(f)) { // an image sheds only what it has read
		return nil
	}
	if condition == store.Image {
		d.shedOriginal(&f)
	}
	d.loadToken()
	d.store.MendSpare()
	if err := d.begin(f); err != nil {
		return err
	}
	d.logStart()
	return nil
}

// reread repeats a read, ever less often, until it is done. It returns false if ctx ended first.
func (d *Daemon) reread(ctx context.Context, done func() bool, read func()) bool {
	for wait := firstReread; !done(); wait = min(2*wait, saving.Period(d.cfg.Mesh.Epoch)) {
		if !sleep.For(ctx, wait) {
			return false
		}
		read()
	}
	return true
}

// Unready says why the node does not know its own record, keys or revisions yet, or is nil.
func (d *Daemon) Unready() error {
	if d.begun.Load() {
		return nil
	}
	var cause error
	for _, f := range store.Files() {
		cause = cmp.Or(cause, d.store.ReadError(f))
	}
	return cmp.Or(cause, errStillReading)
}
