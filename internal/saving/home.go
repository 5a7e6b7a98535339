package saving

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol"
)

// Home tells a mesh from another of the same name. An operator may replace the key together with the contacts,
// as after a hub's theft, or with the signers. A mesh that has none of the three in common is another.
type Home struct {
	// Key is the fingerprint of the key in use.
	Key     string   `json:"key"`
	Signers []string `json:"signers,omitempty"`
	// Seeds are the mesh file's contacts and those of --join.
	Seeds []string `json:"seeds,omitempty"`
}

func (h Home) equal(other Home) bool {
	return h.Key == other.Key && slices.Equal(h.Signers, other.Signers) && slices.Equal(h.Seeds, other.Seeds)
}

// Left reports whether a router is surely in another mesh than its state is about. Without signers or seeds it cannot be sure.
func (s State) Left(now Home, knowsKey func(fingerprint string) bool) bool {
	was := s.Home
	signed := func(signer string) bool { return slices.Contains(was.Signers, signer) }
	met := func(seed string) bool {
		return slices.Contains(was.Seeds, seed) || slices.ContainsFunc(s.Contacts, func(c protocol.Contact) bool { return c.Addr.String() == seed })
	}
	telling := len(was.Signers) > 0 && len(now.Signers) > 0 && len(now.Seeds) > 0
	return telling && !knowsKey(was.Key) && !slices.ContainsFunc(now.Signers, signed) && !slices.ContainsFunc(now.Seeds, met)
}
