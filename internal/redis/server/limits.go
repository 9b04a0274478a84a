package server

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

// limits bound what clients can make a node hold. docs/limits.md lists them.
type limits struct {
	connections int
	// files may leave room for fewer.
	files func() openfiles.Limit
	// request also bounds a transaction, with its watched keys.
	request resp.Limits
	// A connection is not read while it has pipelineCalls calls in progress, or
	// pipelineBytes in those calls and in replies that its client has not taken.
	pipelineCalls, pipelineBytes int
	// fanoutBytes bounds the reply to a request on several partitions.
	fanoutBytes int
	// bufferedBytes bounds the sum over all connections; see budget.
	bufferedBytes int
	// patience is how long a client may take to authenticate, to finish sending a
	// request, or to make room for more of its replies.
	patience time.Duration
	// roomTimeout is how long a call waits to be let in. It rides out an election.
	roomTimeout time.Duration
}

var defaultLimits = limits{
	connections:   20_000,
	files:         openfiles.Current,
	request:       resp.Limits{Bytes: 16 << 20, Words: 1 << 20},
	pipelineCalls: 65_536,
	pipelineBytes: 64 << 20,
	fanoutBytes:   command.MaxReplyBytes,
	bufferedBytes: 512 << 20,
	patience:      30 * time.Second,
	roomTimeout:   time.Second,
}

// anonymousLimits leave room to authenticate, and for little else.
var anonymousLimits = resp.Limits{Bytes: 16 << 10, Words: 16}

const (
	maxPasswordBytes = 1024
	maxNameBytes     = 256 // of a client or its library
	maxOnceBytes     = 256
	maxQuotedBytes   = 128 // of a client's input, in an error
	adminTimeout     = time.Minute

	// minBufferedBytes leave one connection at its limits room for the largest reply.
	minBufferedBytes = 128 << 20

	// allowanceBytes is what a connection may always hold, however tight memory
	// is. It keeps ordinary requests flowing while large ones are refused.
	allowanceBytes = 32 << 10
)

// A budget counts the bytes that a node buffers for all of its clients. Once it
// is exhausted, nothing grows past its allowance except replies to writes that
// were already under way. Should those overrun it, their connections are cut.
type budget struct {
	limit int64
	used  atomic.Int64
}

func (b *budget) exhausted() bool { return b.used.Load() >= b.limit }
func (b *budget) overrun() bool   { return b.used.Load() >= 2*b.limit }

// refuses reports whether a buffer must not grow to the given size.
func (b *budget) refuses(bytes int) bool { return bytes > allowanceBytes && b.exhausted() }

// cause is the text of a refusal.
func (b *budget) cause() string {
	return fmt.Sprintf("the node is at its limit of %d bytes buffered for clients", b.limit)
}

func (b *budget) refused() call.Result {
	return call.Result{Outcome: call.Refused, Reply: []byte(b.cause())}
}

func (b *budget) refusal() error { return refusal(tryAgain + b.cause()) }

// An account is one holder's share of a budget. It is charged in whole
// allowances, so that small holders never write to the shared counter.
type account struct{ charged int }

func (a *account) settle(b *budget, heldBytes int) {
	if due := heldBytes &^ (allowanceBytes - 1); due != a.charged {
		b.used.Add(int64(due - a.charged))
		a.charged = due
	}
}
