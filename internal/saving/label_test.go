package saving

import (
	"reflect"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/scope"
)

func TestACloneKeepsOnlyTheContacts(t *testing.T) {
	was := shortOf(100, stateOf(1, 20, 30))
	was.Origin, was.Budget.Owed = scope.Origin{Tag: 7, Born: 1, Among: 100}, time.Hour
	if is := was.Cloned(); !reflect.DeepEqual(is, State{Saved: protocol.Saved{Contacts: was.Contacts, Outsider: true}}) {
		t.Errorf("it keeps %+v", is)
	}
}

func TestJoinersThatOnlyTookOthersPlacesAreWrittenOff(t *testing.T) {
	s, state := restarted(openStore(t)), stateOf(1, 20, 100, 100)
	for _, state.Memory.Joining = range []uint32{0, 6, 0} {
		if s.Consider(state, 0, someDay); s.OnDisk().Memory != state.Memory {
			t.Errorf("with %d joining, the disk has %d", state.Memory.Joining, s.OnDisk().Memory.Joining)
		}
	}
}
