// Package provenance is the evidence by which a replica tells whether its folder is the one that it last served
// from: what the folder says of itself, and what the machine has noted outside it. Package group gives the verdict.
package provenance

import (
	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Trust says how far a replica's disk can be believed.
type Trust uint8

// The degrees of trust, from the least.
const (
	// Broken is known to have lost entries, or to have had none.
	Broken Trust = iota
	// Rebooted has data, and no mark to show that it is the latest.
	Rebooted
	// Unbroken holds all that it ever acknowledged in an established generation.
	Unbroken
)

// An AckWatermark covers all that a replica has told others: its votes, and its acknowledgements.
// It keeps its trust only if it finds Last on its disk.
type AckWatermark struct {
	Trust Trust
	Term  logpos.Term
	Last  logpos.Point
}

// Watermarks outlive a process, but not its machine's memory. So nothing that puts back an
// old disk can put back an old mark with it.
type Watermarks interface {
	Load(shard topology.Shard) (mark AckWatermark, found bool)
	Store(shard topology.Shard, mark AckWatermark)
	// Overwritten reports that the shard's mark is broken, or another founding's.
	Overwritten(shard topology.Shard) bool
	// Imprint says which folder the node serves from, and where. Locate compares it with one that a folder has noted.
	Imprint() Imprint
	Locate(noted Imprint) Origin
	// NoteProgress takes what the folder will have made with its log's next sync, and a term that the replica has
	// served in. Both outlast a reboot, by the time that sync counts as done.
	NoteProgress(shard topology.Shard, progress Progress, term logpos.Term)
	// Stuck reports that a sync which has progress to note would not end just now.
	Stuck() bool
	// Supersedes reports whether the replica may have got further here than some folder has. LastTerm is the highest that was noted.
	Supersedes(shard topology.Shard, own Progress) bool
	LastTerm(shard topology.Shard) logpos.Term
	// NextShift is above the last and the folder's own, or zero if the machine notes none.
	NextShift(shard topology.Shard, own StartNumber) StartNumber
}

// A StartNumber numbers a shift, which is a stretch of a replica's service in which its folder only gains entries.
type StartNumber int64

// Progress is how far a folder has got. One that is behind its machine's note is not the last that the replica served
// from, however alike the two are: it may be a stand-in, a snapshot, a copy that was put aside, or the original of one.
type Progress struct {
	Shift StartNumber
	Last  logpos.Point
}

// Before reports whether p is the less.
func (p Progress) Before(q Progress) bool {
	return p.Shift < q.Shift || p.Shift == q.Shift && p.Last.Before(q.Last)
}

// An Imprint says where a replica served. A folder counts only there: anywhere else it may be a
// copy or a clone that is out of date, and no note on that machine could show it.
type Imprint struct {
	// Files tells a folder from copies of its files. It is zero up to v0.5.0.
	Files uint64
	// Place stands for the machine and the folder's path. v0.6.0 noted something else in it and in Founding.
	Founding, Place uint64
}

// An Origin is where a folder last served.
type Origin uint8

const (
	// Here also stands for a new folder, which has noted no imprint.
	Here Origin = iota
	// Elsewhere is another machine or another path, or else the folder is a copy, or may be one as it names no place.
	Elsewhere
	// Copy is an earlier founding, whose backup an operator has restored.
	Copy
)

// PlacesSince is the first format in which all of a cluster's replicas have noted their places.
const PlacesSince wire.Version = 6

// placeFlag is set in every place. v0.6.0 kept a small count in its stead.
const placeFlag = 1 << 63

// NewImprint returns that of a folder which is at some place.
func NewImprint(files, founding, place uint64) Imprint {
	return Imprint{Files: files, Founding: founding, Place: place | placeFlag}
}

// Placed reports whether a release with format 6 has noted the imprint.
func (i Imprint) Placed() bool { return i.Place&placeFlag != 0 }
