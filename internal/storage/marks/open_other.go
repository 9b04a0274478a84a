//go:build !linux

package marks

import "os"

const syncData = os.O_SYNC

// Open returns a private table, for want of memory that is known to go at a reboot.
func Open(_, _ string, shards int) (*Table, error) { return Private(shards), nil }

// Forget has nothing to do.
func Forget(string) error { return nil }

// ImprintOf tells no folder from its copies.
func ImprintOf(string) (uint64, error) { return 0, nil }

// Inherit has nothing to do.
func (*Table) Inherit(_, _, _ string) error { return nil }
