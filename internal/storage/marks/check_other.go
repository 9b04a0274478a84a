//go:build !linux

package marks

// Check has nothing to try.
func Check() error { return nil }
