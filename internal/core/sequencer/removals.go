package sequencer

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// A missing key has no version to show that it came and went. So WATCH notes the lane and the
// position at which it looked, and the sequencer remembers which entries have lately removed which
// keys. A handoff passes on since when its partition has lost none. A transaction fails unless these
// show its missing keys to have been missing all along, as they cannot after a change of tenure.

const (
	// An age of removals ends after so long, or once it has so many.
	ageTime     = time.Minute
	ageRemovals = 1 << 15
	// A WATCH's date has its lane in the lowest laneBits, the split that made its shard up to placeBits, and then its position.
	laneBits, placeBits = 4, 8
)

// removals is what the tenure has seen in this age and the last.
type removals struct {
	ages        [2]removalAge
	forgotten   lane.Position // the last entry that an earlier age knew of
	now, turnAt time.Duration
}

type removalAge struct {
	entries  [removalKinds]map[uint64]lane.Position // the last in which each happened, by the hash
	arrivals map[uint64]arrival                     // by the partition's hash
	last     lane.Position
}

// size leaves out partitionLostKey, which repeats another.
func (a *removalAge) size() int {
	return len(a.entries[keyRemoved]) + len(a.entries[partitionLeft]) + len(a.arrivals)
}

// A removalKind is something that an entry does to a key or a partition.
type removalKind uint8

const (
	keyRemoved removalKind = iota
	partitionLostKey
	partitionLeft
	removalKinds
)

// An arrival is a handoff to the lane, which was applied when that had entries up to head.
type arrival struct {
	quiet lane.Vector
	head  lane.Position
}

func (r *removals) current() *removalAge {
	if r.ages[0].size() >= ageRemovals {
		r.turn()
	}
	if r.ages[0].arrivals == nil {
		r.ages[0] = removalAge{entries: [...]map[uint64]lane.Position{{}, {}, {}}, arrivals: make(map[uint64]arrival)}
	}
	return &r.ages[0]
}

func (r *removals) turn() {
	r.forgotten, r.ages = max(r.forgotten, r.ages[1].last), [2]removalAge{{}, r.ages[0]}
	r.turnAt = r.now + ageTime
}

func (r *removals) tick(now time.Duration) {
	if r.now = now; now >= r.turnAt {
		r.turn()
	}
}

func (r *removals) note(kind removalKind, hash uint64, at lane.Position) {
	age := r.current()
	age.entries[kind][hash], age.last = at, at
}

// latest returns the last entry in which something is remembered to have happened, or zero.
func (r *removals) latest(kind removalKind, hash uint64) lane.Position {
	return max(r.ages[0].entries[kind][hash], r.ages[1].entries[kind][hash])
}

// arrival returns a partition's last, or the zero value. All that has followed one is remembered too.
func (r *removals) arrival(hash uint64) arrival {
	if a, found := r.ages[0].arrivals[hash]; found {
		return a
	}
	return r.ages[1].arrivals[hash]
}

// quietSince returns, for each lane, the position from which a WATCH there has missed no such event
// of a partition that is here now. Zero means that none can be vouched for.
func (s *Sequencer) quietSince(hash uint64, kind removalKind, subject uint64) (quiet lane.Vector) {
	r := &s.removals
	last, left := r.latest(kind, subject), r.latest(partitionLeft, hash)
	if a := r.arrival(hash); max(last, left) <= a.head {
		quiet = a.quiet
	}
	if quiet[s.Lane] == 0 {
		quiet[s.Lane] = max(s.Tenure, r.forgotten, left, last)
	}
	return quiet
}

// leave notes that the next entry hands a partition off, and returns the handoff's Quiet.
func (s *Sequencer) leave(name []byte) lane.Vector {
	hash := partition.Hash(name)
	quiet := s.quietSince(hash, partitionLostKey, hash)
	s.removals.note(partitionLeft, hash, s.nextPosition())
	return quiet
}

// noteRemovals precedes the commit of a task's program.
func (s *Sequencer) noteRemovals(t *task) {
	removed := s.runner.Removed()
	if t.draft != nil {
		removed = t.draft.removed
	}
	for _, hash := range removed {
		s.removals.note(keyRemoved, hash, s.nextPosition())
	}
	if len(removed) > 0 {
		s.removals.note(partitionLostKey, t.hash, s.nextPosition())
	}
}

// programEnv returns the world for a call's program.
func (s *Sequencer) programEnv(r *call.Request, hash uint64, now time.Duration) engine.Env {
	env := s.Env.ProgramEnv(r, now)
	env.Log, env.Topology, env.Fenced = s.logFor(r), s.Cluster, s.feeds.fenced
	env.Outdated = slices.ContainsFunc(r.Program.Watches, func(w command.Watch) bool {
		if w.Version != 0 {
			return false
		}
		id, position := w.Since%(1<<placeBits)-uint64(s.Cluster.SplitOf(s.Shard))<<laneBits, lane.Position(w.Since>>placeBits)
		quiet := s.quietSince(hash, keyRemoved, engine.KeyHash(w.Key))
		return id >= uint64(len(quiet)) || quiet[id] == 0 || position < quiet[id]
	})
	return env
}

// DateVersions completes the reply to WATCH. The position must be final before the reply is given,
// and the versions no older.
func DateVersions(reply []byte, splits int, id lane.ID, position lane.Position) {
	binary.BigEndian.PutUint64(reply[len(reply)-8:], uint64(position)<<placeBits|uint64(splits)<<laneBits|uint64(id))
}

// dateVersions is DateVersions for the running call, whose result waits for all that it has read or
// written. If that is in the open entry, no later write may share its position.
func (s *Sequencer) dateVersions() {
	position := max(s.Log.Applied(), lane.Position(s.tx.DependsOn()))
	if s.tx.WrittenBytes() > 0 { // it has deleted an overdue key
		position = s.nextPosition()
	}
	DateVersions(s.result.Reply, s.Cluster.SplitOf(s.Shard), s.Lane, position)
	s.entry.watched = s.entry.watched || position == s.nextPosition()
}
