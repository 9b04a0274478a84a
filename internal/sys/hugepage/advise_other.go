//go:build !linux

package hugepage

func advise([]byte) {}

func populate(uintptr, int64) {}

// CollapseText does nothing on this system.
func CollapseText() {}
