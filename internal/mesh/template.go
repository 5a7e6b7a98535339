package mesh

import (
	"crypto/ed25519"
	"crypto/rand"
	_ "embed"
	"fmt"
	"time"
)

//go:embed template.toml.txt
var template string

// Template returns a commented mesh file, with a new id, for an operator to edit. Parse reports a bad name, epoch or contact.
func Template(name string, key Key, epoch time.Duration, contacts []string, signers ...ed25519.PublicKey) []byte {
	var id [idBytes]byte
	rand.Read(id[:])
	return fmt.Appendf(nil, template, quote(name), id, quoteKey(key), quote(formatDuration(epoch)),
		formatList(contacts, quote), formatList(signers, quoteSigner))
}

const reference = `name  = "lanternmesh"
key   = %s
epoch = %s

[fields.uplink_mbps]
type = "number"
min  = 0
max  = 10_000_000

[fields.loss]
type = "number"
min  = 0
max  = 1

[fields.region]
type   = "category"
values = %s

[models.region_by_link]
type  = "naive_bayes"
class = "region"
bins  = { uplink_mbps = [1, 5, 10, 20, 50, 100, 500], loss = [0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1] }
`

// Reference returns the mesh file that measurements use, with regions named r0, r1 and so on.
func Reference(regions int, epoch time.Duration, key Key) []byte {
	names := make([]string, regions)
	for i := range names {
		names[i] = fmt.Sprintf("r%d", i)
	}
	return fmt.Appendf(nil, reference, quoteKey(key), quote(formatDuration(epoch)), formatList(names, quote))
}
