//go:build !linux

package priority

// Take does nothing here.
func Take(Niceness) error { return nil }
