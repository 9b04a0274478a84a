// Package resident is about the memory that a process has beside Go's heap.
package resident

import (
	"fmt"
	"os"
)

// Bytes returns all that the process has in memory, or zero where the system does not say.
func Bytes() int64 {
	var mapped, resident int64
	if text, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(text), &mapped, &resident)
	}
	return resident * int64(os.Getpagesize())
}
