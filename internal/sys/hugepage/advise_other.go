//go:build !linux

package hugepage

func advise([]byte) {}

func populate(uintptr, int64) {}
