//go:build !linux

package marks

// isMountPoint cannot tell, and so never finds a volume missing.
func isMountPoint(string) bool { return true }
