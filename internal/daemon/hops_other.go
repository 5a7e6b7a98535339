//go:build !linux

package daemon

// Off Linux hops are not read, so an echo passes for a forward.

func askForHops(int, bool) error { return nil }

func hopsIn([]byte) uint32 { return 0 }

func withHops(uint32, bool) []byte { return nil }
