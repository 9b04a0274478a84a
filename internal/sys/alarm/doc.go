// Package alarm is a timer for goroutines that wake hundreds of times a second.
//
// Go's own timers are up to a millisecond late in an idle process, and setting one
// wakes another thread. On Linux an alarm is a file that the kernel makes readable.
package alarm
