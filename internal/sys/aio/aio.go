// Package aio reads files in batches, past the system's cache, and without waiting.
//
// A blocking read costs a system call, two switches of thread and a signal to the device. A
// batch shares them all, and no thread waits for its end.
package aio

// BlockBytes is the unit in which the device is read.
const BlockBytes = 4 << 10

// MaxBytes is the longest read.
const MaxBytes = bufferBytes - BlockBytes

const bufferBytes = 8 * BlockBytes
