//go:build !linux

package fleet

func putBehind(int) {}
