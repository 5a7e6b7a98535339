//go:build !linux

package testenv

func corePins() []func() { return []func(){func() {}} }
