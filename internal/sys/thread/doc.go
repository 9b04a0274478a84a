// Package thread makes system calls that may block, for a reactor that must not.
//
// Each such call that a goroutine makes wakes the runtime's monitor, which then polls every
// 20 µs. That costs more than a write to the disk does. So a Thread is, to the runtime, in one
// system call for life. It is woken through an eventfd, and answers through another. Only Linux has that.
package thread
