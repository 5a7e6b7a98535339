//go:build !linux

package fleet

import "syscall"

// childAttributes leaves a node in its parent's process group: without a
// parent-death signal, the terminal's signals are the only safety net.
func childAttributes() *syscall.SysProcAttr { return nil }

// holdForks does nothing: on some systems opening a socket takes the same lock.
func holdForks() (release func()) { return func() {} }
