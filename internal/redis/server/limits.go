package server

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/redis/route"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

// limits bound what clients can make a node hold. docs/reference/limits.md lists them.
type limits struct {
	connections int
	// files may leave room for fewer.
	files func() openfiles.Limit
	// request also bounds a transaction, with its watched keys.
	request resp.Limits
	// pipelineBytes is a connection's share of the budget. It is not read while it has that much
	// in calls that are in progress, and in replies that its client has not taken.
	pipelineBytes int
	// turnBytes are read ahead in one turn, which is more than a link delivers between two.
	turnBytes int
	// fanoutBytes bounds the reply to a request on several partitions.
	fanoutBytes int
	// patience is how long a client may take to authenticate, to finish sending a
	// request, or to make room for more of its replies.
	patience time.Duration
	route.Limits
	// roomTimeout is how long a request may wait to start. It rides out an election.
	roomTimeout time.Duration
	// expensiveTime is how long an expensive read may take, if this node's own replica runs it.
	expensiveTime time.Duration
	// probeTime is how long a pipeline waits to learn the size of its replies.
	probeTime time.Duration
	// blindTime is how long a blocked client goes on waiting while its keys cannot be read. It outlasts a takeover.
	blindTime time.Duration
	// emptyTime is how long a pop that has found nothing may stand for a wait's answer, within the 2 s of any read.
	emptyTime time.Duration
	// pauseTime without a beat of the loops has the waiting requests refused.
	pauseTime time.Duration
}

var defaultLimits = limits{
	connections:   20_000,
	files:         openfiles.Current,
	request:       resp.Limits{Bytes: 16 << 20, Words: 1 << 20},
	pipelineBytes: 64 << 20,
	turnBytes:     1 << 20,
	fanoutBytes:   engine.MaxReplyBytes,
	patience:      30 * time.Second,
	Limits:        route.DefaultLimits,
	roomTimeout:   time.Second,
	expensiveTime: call.CellTimeout,
	probeTime:     500 * time.Millisecond,
	emptyTime:     1500 * time.Millisecond,
	blindTime:     5 * time.Second,
	pauseTime:     pauseTime,
}

// anonymousLimits leave room to authenticate, and for little else.
var anonymousLimits = resp.Limits{Bytes: 16 << 10, Words: 16}

const (
	maxNameBytes   = 256 // of a client or its library
	maxOnceBytes   = 256
	maxQuotedBytes = 128 // of a client's input, in an error
	adminTimeout   = time.Minute

	// allowanceBytes is what a connection may always hold.
	allowanceBytes = budget.AllowanceBytes
)

func (s *Server) overBudget() call.Result {
	return call.Result{Outcome: call.Refused, Reply: []byte(s.budget.Cause())}
}

func (s *Server) errOverBudget() error { return refusal(tryAgain + s.budget.Cause()) }
