package node

import (
	"runtime"
	"time"

	"github.com/homestead-db/homestead/internal/sys/fair"
)

// maxExpensiveCalls run at once, however many processors there are. Each may build the largest reply.
const maxExpensiveCalls = 8

// expensiveCalls is the process's, as are the processors and the memory that it guards.
var expensiveCalls = fair.NewGate(min(max(2, runtime.GOMAXPROCS(0)/2), maxExpensiveCalls))

func (world) InTurn(partitionHash uint64, timeout time.Duration, work func()) bool {
	return expensiveCalls.Do(partitionHash, timeout, work)
}
