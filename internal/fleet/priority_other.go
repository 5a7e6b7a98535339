//go:build !linux

package fleet

// GetAhead does nothing here.
func GetAhead() error { return nil }

func putBehind(int) {}
