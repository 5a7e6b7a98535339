package api

import (
	"io"
	"os"
	"strings"
	"testing"
)

func TestOnlyAddressesAndKnownNamesAreAnswered(t *testing.T) {
	addr := listen(t, newFakeNode(t).server().ReadOnlyHandler())
	own, _, _ := strings.Cut(must(os.Hostname()), ".")
	for host, answered := range map[string]bool{
		"192.168.1.1:7442": true, "192.168.1.1": true, "[fd00::1]:7442": true, "[::1]": true,
		"localhost:7441": true, "LocalHost.": true, "router": true, "ROUTER.:80": true,
		own: true, own + ".lan:7442": true, own + ".home.arpa": true,
		"site.example": false, "site.example:7442": false, "router.site.example": false, "other.lan": false,
		own + ".site.example": false, "localhost.site.example": false, "192.168.1.1.site.example": false,
	} {
		conn := dial(t, addr, "GET /v1/record HTTP/1.1\r\nConnection: close\r\nHost: "+host+"\r\n\r\n")
		reply := string(must(io.ReadAll(conn)))
		if strings.Contains(reply, "uplink_mbps") != answered || strings.Contains(reply, "--http-names") == answered {
			t.Errorf("Host %s got:\n%s", host, reply)
		}
	}
}
