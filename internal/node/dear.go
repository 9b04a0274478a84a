package node

import (
	"runtime"
	"time"

	"github.com/homestead-db/homestead/internal/sys/fair"
)

// maxDearCalls run at once, however many processors there are. Each may build the largest reply.
const maxDearCalls = 8

// dearCalls is the process's, as are the processors and the memory that it guards.
var dearCalls = fair.NewGate(min(max(2, runtime.GOMAXPROCS(0)/2), maxDearCalls))

func (world) InTurn(partitionHash uint64, timeout time.Duration, work func()) bool {
	return dearCalls.Do(partitionHash, timeout, work)
}
