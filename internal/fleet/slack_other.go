//go:build !linux

package fleet

func slackenTimers() {}
