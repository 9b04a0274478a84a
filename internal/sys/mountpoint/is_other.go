//go:build !linux

package mountpoint

// Is cannot tell, and so never finds a volume missing.
func Is(string) bool { return true }
