//go:build !linux

package thread

import "time"

// Sleep is time.Sleep.
func Sleep(d time.Duration) { time.Sleep(d) }

// RenewSlice does nothing.
func RenewSlice() {}
