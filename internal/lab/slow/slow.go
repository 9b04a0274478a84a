// Package slow keeps `go test -short ./...` under three minutes.
package slow

import "testing"

// SkipIfShort begins a test that waits or computes for so long that it would hold its package up: about five
// seconds if that runs its tests one at a time, and fifteen if it runs them side by side.
func SkipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("it is slow")
	}
}
