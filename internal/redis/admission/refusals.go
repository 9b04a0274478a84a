package admission

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
)

// overloads are the causes of refusals at the socket, by their limit.
var overloads = [...][]byte{
	ShardQueue: []byte(call.Overload + "more requests are under way in this shard than it has lately answered"),
	Processors: []byte(call.Overload + "nodes are short of processors"),
	Memory:     []byte(call.Overload + "the node has no memory for more requests"),
	Backlog:    []byte(call.Overload + "the node is behind with this connection's requests"),
}

// Cause returns that of a refusal for the limit.
func (l Limit) Cause() []byte { return overloads[l] }

// These causes are short, as there may be millions, and their client may read none until it has sent everything.
var (
	CauseTooLate  = []byte("batch too long")
	CauseTooLarge = []byte("batch too large")
	CauseUnread   = []byte("replies are unread")
	CauseStalled  = []byte("the batch was held up")
	CauseStopping = []byte("the node is stopping")
)

// refusalLimits name the limits that a request can meet, here or on another node, by how the cause of its refusal
// begins. The first that fits counts.
var refusalLimits = [...]struct {
	name  string
	cause []byte
}{
	{"processors", overloads[Processors]},
	{"shard", overloads[ShardQueue]},
	{"connection", overloads[Backlog]},
	{"connection", CauseTooLate},
	{"memory", overloads[Memory]},
	{"buffers", []byte(budget.CausePrefix)},
	{"buffers", CauseTooLarge},
	{"buffers", CauseUnread},
	{"lane", []byte(call.LaneFull)},
	{"lag", []byte(call.RegionsBehind)},
	{"disk", []byte(call.TooCold)},
	{"disk", []byte(call.DiskBusy)},
	{"expensive", []byte(call.TooExpensive)},
	{"link", []byte(call.Overload + "the link")},
	{"link", []byte("the write is too large for the link")},
	{"link", []byte("the reply is too large for the link")},
	{"order", []byte(call.BehindRefusal)},
	{"overload", []byte(call.Overload)},
	{"other", nil},
}

// Refusals counts the requests that clients were told to try again.
type Refusals struct {
	byLimit [len(refusalLimits)]atomic.Uint64
	lastAt  [len(refusalLimits)]atomic.Int64 // in Unix seconds
	// turnedAwayAt is lastAt for whole connections.
	turnedAwayAt atomic.Int64
}

// Add counts one by its cause.
func (r *Refusals) Add(cause []byte) {
	for i := range refusalLimits {
		if bytes.HasPrefix(cause, refusalLimits[i].cause) {
			r.byLimit[i].Add(1)
			r.lastAt[i].Store(time.Now().Unix())
			return
		}
	}
}

// Counts returns their numbers by the name of the limit that they met.
func (r *Refusals) Counts() map[string]uint64 {
	counts := map[string]uint64{}
	for i, limit := range refusalLimits {
		counts[limit.name] += r.byLimit[i].Load()
	}
	return counts
}

// ClientsLimit is the name of the limit on connections.
const ClientsLimit = "clients"

// TurnAway notes that a connection has met that.
func (r *Refusals) TurnAway() { r.turnedAwayAt.Store(time.Now().Unix()) }

// LimitsMet names those that have refused a request or a connection in the last few seconds.
func (r *Refusals) LimitsMet() (names []string) {
	const seconds = 5
	note := func(name string, at *atomic.Int64) {
		if age := time.Now().Unix() - at.Load(); age >= 0 && age <= seconds {
			names = append(names, name)
		}
	}
	for i, limit := range refusalLimits {
		note(limit.name, &r.lastAt[i])
	}
	note(ClientsLimit, &r.turnedAwayAt)
	return slices.Compact(names)
}
