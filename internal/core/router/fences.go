package router

import (
	"maps"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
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
	// heldAt is when a call was last held up.
	heldAt time.Duration
}

type fence struct {
	cells topology.RegionSet
	until time.Duration
}

// straysOutside reports whether any of the cells is not the region's.
func straysOutside(cells topology.RegionSet, region topology.Region) bool {
	return cells.With(region).Len() > 1
}

// hold reports whether a call must not go to a region's cell yet.
func (fs *fences) hold(key orderKey, to topology.Region, now time.Duration) bool {
	if f := fs.ended[key]; fs.repeated[key] || now < f.until && straysOutside(f.cells, to) {
		fs.heldAt = now
		return true
	}
	return false
}

// sent notes that a call has gone to a region's cell.
func (fs *fences) sent(f *Flight, to topology.Region) {
	if straysOutside(f.strays, to) {
		if fs.repeated == nil {
			fs.repeated = make(map[orderKey]bool)
		}
		fs.repeated[f.key()] = true
	}
}

// landed notes that a call which went to a region's cell is no longer awaited.
func (fs *fences) landed(f *Flight, to topology.Region) {
	if straysOutside(f.strays, to) {
		delete(fs.repeated, f.key())
	}
}

// raise puts a fence behind a write that has ended with strays.
func (fs *fences) raise(f *Flight) {
	if fs.ended == nil {
		fs.ended = make(map[orderKey]fence)
	}
	old := fs.ended[f.key()]
	fs.ended[f.key()] = fence{old.cells | f.strays, max(old.until, f.deadline+strayTime)}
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
