package router

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
)

// Unhindered reports whether a stream's read of a partition is owed nothing beyond what the local
// leader would show anyone: it is behind no call, and none has lately bypassed the local cell.
// Any goroutine may call it.
func (s *Shard) Unhindered(stream call.Stream, hash uint64) bool {
	return !s.busy.has(stream, hash) && s.floor.Load() == nil // a call raises the floor before it ends
}

// MaxRecords are looked up together.
const MaxRecords = 32

// Records are the first keys of some calls from other routers, which are looked up together. Intercept
// takes the calls in the same order, and answers a plain read from its record.
type Records struct {
	// Lookups is for a cell.Finder.
	Lookups call.Lookups

	all         [MaxRecords]record
	next, count int
	runner      command.Runner
}

type record struct {
	call.Lookup
	spec *command.Spec // of a plain read
}

// Add returns the lookup for a call, which has no Key if that has none, and the hash of its partition.
func (rs *Records) Add(s *Shard, m *Dispatch) (*call.Lookup, uint64) {
	r, c, p := &rs.all[rs.count], &m.Call, &m.Call.Program
	if rs.count++; len(p.Commands) == 0 || len(p.Commands[0]) < 2 || len(p.Commands[0][1]) > command.MaxKeyBytes || s.shardOf(c) != s {
		return &r.Lookup, 0
	}
	args := p.Commands[0]
	r.Lookup = call.Lookup{Key: args[1], Partition: c.Partition, Slot: c.Slot, Read: c.Kind.Local(), NoMove: c.NoMove || c.Kind != call.Read}
	hash := partition.Hash(c.Partition)
	bare := p.Mode == command.Single && len(p.Commands) == 1 && len(p.Once)+len(p.Watches) == 0
	if bare && !m.Incidental && (c.Kind == call.Read || c.Kind == call.BoundedRead) {
		r.spec = command.Lookup(args[0])
		r.Plain = r.spec != nil && r.spec.Plain(len(args)) && bytes.Equal(partition.Of(r.Key), c.Partition) && !s.busy.has(c.Stream, hash)
	}
	return &r.Lookup, hash
}

// answer takes the next record, and reports whether that has given its call a reply.
func (rs *Records) answer(c *call.Call) (answered bool) {
	r, env := &rs.all[rs.next], &rs.Lookups.Env
	if rs.next++; r.Ready {
		env.Seed++
		c.Reply, answered = rs.runner.RunPlain(r.spec, c.Program.Commands[0], r.Stored, env, c.Program.RESP3, c.Reply)
	}
	// Any other call may change what was looked up in its slot, or show something newer.
	for i := rs.next; i < rs.count && !answered; i++ {
		if rs.all[i].Slot == c.Slot {
			rs.all[i].Ready = false
		}
	}
	return answered
}

// Reset forgets the calls.
func (rs *Records) Reset() {
	clear(rs.all[:rs.count])
	rs.next, rs.count = 0, 0
}
