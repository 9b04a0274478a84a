package router

import (
	"maps"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
)

// strayTime is how long after its deadline a stray is still feared. A leader whose
// clock stood still may run it late, but one that stopped for longer than this has
// lost its serving term.
const strayTime = 750 * time.Millisecond

// fences keep a stream's calls on a partition from overtaking a stray: a copy of an
// earlier write of theirs that was left in a cell, which may run it until its
// deadline. That cell keeps the order by itself, from one serving term to the next. So
// only the way to any other is barred.
type fences struct {
	// ended are the strays of writes that ended as unknown.
	ended   map[orderKey]fence
	sweepAt time.Duration
	// repeated are the streams whose stray, a ONCE write, has been sent again to
	// another cell. If that cell answers, the stray can do nothing more.
	repeated map[orderKey]bool
	// awaited are the streams with calls on a former leg, which bar the way to every cell.
	awaited map[orderKey]bool
	// held are the calls that have come to a fence, in order. None can pass before liftAt.
	held   []*forward.Request
	liftAt time.Duration
}

type fence struct {
	cells topology.RegionSet
	until time.Duration
}

// straysOutside reports whether any of the cells is not the region's.
func straysOutside(cells topology.RegionSet, region topology.Region) bool {
	return cells.With(region).Len() > 1
}

// hold keeps a call that must not go to a region's cell yet, and reports whether it did.
func (fs *fences) hold(r *forward.Request, to topology.Region, now time.Duration) bool {
	if fs.ended == nil && len(fs.repeated)+len(fs.awaited) == 0 {
		return false
	}
	if len(fs.held) == 0 {
		fs.liftAt = now + call.Timeout
	}
	if f := fs.ended[keyOf(r)]; now < f.until && straysOutside(f.cells, to) {
		fs.liftAt = min(fs.liftAt, f.until)
	} else if !fs.repeated[keyOf(r)] && !fs.awaited[keyOf(r)] {
		return false
	}
	fs.held = append(fs.held, r)
	return true
}

// lifted reports whether some held call may be able to pass.
func (fs *fences) lifted(now time.Duration) bool { return len(fs.held) > 0 && now >= fs.liftAt }

// release returns the held calls, to be tried again before any other.
func (fs *fences) release() (held []*forward.Request) {
	held, fs.held = fs.held, nil
	return held
}

// sent notes that a call has gone to a region's cell.
func (fs *fences) sent(r *forward.Request, to topology.Region) {
	if straysOutside(r.Strays, to) {
		if fs.repeated == nil {
			fs.repeated = make(map[orderKey]bool)
		}
		fs.repeated[keyOf(r)] = true
	}
}

// landed notes that a call which went to a region's cell is no longer awaited.
func (fs *fences) landed(r *forward.Request, to topology.Region) {
	if straysOutside(r.Strays, to) {
		delete(fs.repeated, keyOf(r))
		fs.liftAt = 0
	}
}

// await notes whether a stream has calls on a former leg.
func (fs *fences) await(key orderKey, has bool) {
	if !has {
		delete(fs.awaited, key)
		fs.liftAt = 0
	} else if fs.awaited == nil {
		fs.awaited = map[orderKey]bool{key: true}
	} else {
		fs.awaited[key] = true
	}
}

// raise puts a fence behind a write that has ended with strays.
func (fs *fences) raise(r *forward.Request) {
	if fs.ended == nil {
		fs.ended = make(map[orderKey]fence)
	}
	old := fs.ended[keyOf(r)]
	fs.ended[keyOf(r)] = fence{old.cells | r.Strays, max(old.until, giveUpAt(r)+strayTime)}
}

// sweep forgets the fences whose time is up.
func (fs *fences) sweep(now time.Duration) {
	if fs.ended == nil || now < fs.sweepAt {
		return
	}
	fs.sweepAt = now + call.Timeout
	maps.DeleteFunc(fs.ended, func(_ orderKey, f fence) bool { return now >= f.until })
	if len(fs.ended) == 0 {
		fs.ended = nil // maps never shrink
	}
}
