package server

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/admission"
)

// refusalLimits name the limits that a request can meet, here or on another node, by how the cause of its refusal
// begins. The first that fits counts.
var refusalLimits = [...]struct {
	name  string
	cause []byte
}{
	{"processors", overloads[admission.Processors]},
	{"shard", overloads[admission.ShardQueue]},
	{"connection", overloads[admission.Backlog]},
	{"connection", causeTooLate},
	{"memory", overloads[admission.Memory]},
	{"buffers", []byte(budget.CausePrefix)},
	{"buffers", causeTooLarge},
	{"buffers", causeUnread},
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

// refusals counts the requests that clients were told to try again.
type refusals struct {
	byLimit [len(refusalLimits)]atomic.Uint64
	lastAt  [len(refusalLimits)]atomic.Int64 // in Unix seconds
}

func (r *refusals) countRefusal(cause []byte) {
	for i := range refusalLimits {
		if bytes.HasPrefix(cause, refusalLimits[i].cause) {
			r.byLimit[i].Add(1)
			r.lastAt[i].Store(time.Now().Unix())
			return
		}
	}
}

// Refusals returns their numbers by the name of the limit that they met.
func (r *refusals) Refusals() map[string]uint64 {
	counts := map[string]uint64{}
	for i, limit := range refusalLimits {
		counts[limit.name] += r.byLimit[i].Load()
	}
	return counts
}

// LimitsMet names those that have refused a request in the last few seconds.
func (r *refusals) LimitsMet() (names []string) {
	const seconds = 5
	for i, limit := range refusalLimits {
		if age := time.Now().Unix() - r.lastAt[i].Load(); age >= 0 && age <= seconds {
			names = append(names, limit.name)
		}
	}
	return slices.Compact(names)
}
