package monitoring

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api/browsertest"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
)

func openPage(t *testing.T, process *fleet.Process) *browsertest.Page {
	t.Helper()
	eventually(t, "the error from a starting node", "<nil>", func() string {
		_, err := tidepool.Client{Addr: process.Node.HTTP}.Status(t.Context())
		return fmt.Sprint(err)
	})
	return browsertest.Open(t, "http://"+process.Node.HTTP+"/")
}

func TestPageFollowsARealMeshThroughAnOutage(t *testing.T) {
	t.Parallel()
	testenv.NeedProgram(t, "chromium")
	m := startMesh(t)
	router := m.byRegion["north"][0]
	page := openPage(t, router)
	page.Shows("Whole mesh", "Routers\n\n16\n", "85Mbit/s", "Slower than most in north", "Slower than 75–100% of routers in north", "Guessing the region")
	page.Count("button.row", len(regions))
	page.Check("real-whole")

	m.kill("west")
	page.Shows("Part of the mesh", "4 of the usual 16 routers missing since", "west: down 4, from 4 to 0", "the 12 that it can reach", "65Mbit/s", "part of the mesh only")
	page.Check("real-partition")

	router.Kill()
	page.Shows("This router is not answering")
	page.Holds(`!/\d/.test([...document.querySelectorAll("section.card, .tile")].map(card => card.innerText).join())`)
	page.Check("real-unreachable")

	stray := openPage(t, m.startStray())
	stray.Shows("Not joined yet", "It has no record yet")
	stray.Check("real-stray")
}
