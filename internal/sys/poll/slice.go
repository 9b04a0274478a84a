package poll

import (
	"time"
	_ "unsafe" // for go:linkname
)

// The runtime preempts a goroutine that has had its processor for 10 ms, asleep or not, and wakes another thread to go
// on with it. A dedicated loop would so change threads and cores up to a hundred times a second, and the kernel would see
// a dozen light threads in place of a busy one. So it begins a new time slice every sliceTime.
const sliceTime = 3 * time.Millisecond

// renewSlice is like runtime.Gosched, but wakes no thread. The runtime keeps it for the use of other packages.
//
//go:linkname renewSlice runtime.goyield
func renewSlice()
