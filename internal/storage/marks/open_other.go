//go:build !linux

package marks

// Open returns a private table, for want of memory that is known to go at a reboot.
func Open(_, _ string, shards int) (*Table, error) { return Private(shards), nil }

// Forget has nothing to do.
func Forget(string) error { return nil }
