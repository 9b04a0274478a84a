package server

import (
	"bytes"
	"sync/atomic"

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
	{"order", []byte(call.BehindRefusal)},
	{"overload", []byte(call.Overload)},
	{"other", nil},
}

// refusals counts the requests that clients were told to try again.
type refusals struct {
	byLimit [len(refusalLimits)]atomic.Uint64
}

func (r *refusals) countRefusal(cause []byte) {
	for i := range refusalLimits {
		if bytes.HasPrefix(cause, refusalLimits[i].cause) {
			r.byLimit[i].Add(1)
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
