package durability

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// width is a sixth of the cores. Starting processes keeps a core busy for each subtest, and other packages' real meshes need the rest.
func width() int { return (runtime.GOMAXPROCS(0) + 5) / 6 }

// fewAtATime runs subtests side by side.
func fewAtATime(t *testing.T) (run func(name string, test func(*testing.T)), wait func()) {
	cores := make(chan struct{}, width())
	var tests sync.WaitGroup
	return func(name string, test func(*testing.T)) {
		cores <- struct{}{}
		tests.Go(func() {
			t.Run(name, test)
			<-cores
		})
	}, tests.Wait
}

// atEachCall runs a subtest for call 0, 1 and so on, a few at a time, up to and including the first whose call is never reached.
func atEachCall(t *testing.T, name string, try func(t *testing.T, at int) (reached bool)) {
	var next atomic.Int32
	var lanes sync.WaitGroup
	for range width() {
		lanes.Go(func() {
			for reached := true; reached && !t.Failed(); {
				at := int(next.Add(1)) - 1
				reached = false
				t.Run(fmt.Sprint(name, " at call ", at), func(t *testing.T) { reached = try(t, at) })
			}
		})
	}
	lanes.Wait()
}
