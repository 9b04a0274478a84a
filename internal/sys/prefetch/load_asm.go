//go:build amd64 || arm64

package prefetch

// load never faults, whatever the addresses.
//
//go:noescape
func load(spans []Span)
