//go:build amd64 || arm64

package prefetch

// line never faults, whatever the address.
func line(address uintptr)
