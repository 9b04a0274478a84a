// Package aio reads files for a goroutine that must never wait for the disk.
//
// ReadCached returns what the system's page cache has. A Queue reads the rest in batches, on threads
// of its own, and leaves it in that cache. A batch shares one wake-up and one signal.
package aio

// MaxBytes is the longest read of a queue's.
const MaxBytes = 64 << 10
