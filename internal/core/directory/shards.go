package directory

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/split"
)

// An order to split the shards doubles the cells in one region's record, and the other regions follow. Each shard then
// moves its slots by itself: see package mover. A new shard's leaders say when it is filled, and the slot map follows.
//
// That a shard has been ordered, or filled, stays true. So a process may hear of either from anywhere, and however late.

// splitWords begin the stored order.
const splitWords = "split --to "

type shards struct {
	// stages has, for every shard that has been ordered, split.Filled or split.Done if it has come that far.
	stages []split.Stage
	digest uint64       // the table's, when it was last looked at
	needed atomic.Int32 // see RoomNeeded
}

func (r *Record) splits(cluster *topology.Cluster) int {
	return cluster.SplitOf(topology.Shard(max(len(r.Cells), 1) - 1))
}

// SavedRoom returns the room that a process needs for the records that it has saved.
func SavedRoom(cluster *topology.Cluster, saved []byte) (splits int) {
	records, _ := unpack(new(wire.Format), saved) // or else other nodes will say
	for _, r := range records {
		if r.fits(cluster) {
			splits = max(splits, r.splits(cluster))
		}
	}
	return splits
}

// hasRoomFor reports whether the process can take a record on.
func (d *Directory) hasRoomFor(r *Record) bool {
	if !r.fits(d.Cluster) {
		return false
	}
	d.shards.needed.Store(int32(max(d.RoomNeeded(), r.splits(d.Cluster))))
	return r.splits(d.Cluster) <= d.Cluster.Room
}

// RoomNeeded returns the most doublings that any record has had. A process with less Room must start again. Any goroutine may call it.
func (d *Directory) RoomNeeded() int { return int(d.shards.needed.Load()) }

// room returns what this node lists as Node.Room.
func (d *Directory) room() int {
	if d.Format.Version() < split.Since {
		return 0
	}
	return d.Cluster.Room
}

func (d *Directory) tickShards() {
	if d.shards.digest != d.table.digest {
		d.shards.digest = d.table.digest
		d.noteShards()
	}
}

// noteShards brings the slot map up to the records and the table.
func (d *Directory) noteShards() {
	if d.Cluster.Room == 0 {
		return
	}
	stages := slices.Clone(d.shards.stages)
	for _, r := range d.records {
		stages = append(stages, make([]split.Stage, max(0, len(r.Cells)-len(stages)))...)
		for shard := range r.Cells {
			stages[shard] = max(stages[shard], r.Cells[shard].Stage)
		}
	}
	for shard := range stages {
		if stage := d.table.leads[shard].Progress.Stage; stage == split.Done {
			stages[shard] = split.Done
		} else if stage >= split.Filled {
			stages[shard] = max(stages[shard], split.Filled)
		}
	}
	if !slices.Equal(stages, d.shards.stages) {
		d.shards.stages, d.layouts.reviewAt, d.watches.record = stages, 0, nil
		d.Cluster.SetMap(d.Cluster.MapAfter(d.Cluster.SplitOf(topology.Shard(len(stages)-1)), func(s topology.Shard) bool { return stages[s] >= split.Filled }))
	}
}

// noteShards gives the record a cell for each stage. A new one starts on its parent's nodes, and is moved like any other.
func (r *Record) noteShards(cluster *topology.Cluster, stages []split.Stage) {
	for shard, stage := range stages {
		if shard == len(r.Cells) {
			nodes := r.Cells[cluster.ParentOf(topology.Shard(shard))].Wanted
			r.Cells = append(r.Cells, Placement{Settled: group.Members{Voters: nodes}, Wanted: nodes})
		}
		r.Cells[shard].Stage = max(r.Cells[shard].Stage, stage)
	}
}

func (d *Directory) splitting() bool {
	return d.Cluster.Splits() > 0 && slices.Min(d.shards.stages[d.Cluster.Shards:]) < split.Done
}

// CheckSplitFormat returns a Refusal unless a cluster's format lets its shards be split.
func CheckSplitFormat(format wire.Version) error {
	if format < split.Since {
		return Refuse("shards can be split only in format %d: upgrade every node, and run `homestead finish-upgrade`", split.Since)
	}
	return nil
}

// CheckSplit returns a Refusal unless the shards have been doubled some number of times, or may be now.
func (d *Directory) CheckSplit(splits int) error {
	switch m := d.Membership(); {
	case d.Format.Version() < split.Since:
		return CheckSplitFormat(d.Format.Version())
	case splits <= d.Cluster.Splits():
	case splits > d.Cluster.Splits()+1 || d.Cluster.Shards<<splits > topology.Slots:
		return Refuse("the cluster's %d shards can only be doubled, and to no more than %d", d.Cluster.ShardCount(), topology.Slots)
	case d.splitting():
		return Refuse("the last split has not finished: see `homestead shards`")
	case m.Check(d.Cluster) != nil:
		return Refuse("%v", m.Check(d.Cluster))
	case m.Changing() != 0:
		return Refuse("a region is being added or removed: see `homestead regions`")
	case m.Stage(d.Self.Region) != membership.Member:
		return Refuse("it must be given in a region that is a member")
	}
	return nil
}

// Split stores the order for a doubling, and calls done with the outcome.
func (d *Directory) Split(splits int, done func(error)) {
	if err := d.CheckSplit(splits); err != nil || splits <= d.Cluster.Splits() {
		done(err)
		return
	}
	var cramped []string
	for _, r := range d.presentRecords() {
		for _, n := range r.Nodes {
			if n.Room < splits {
				cramped = append(cramped, n.Name)
			}
		}
	}
	if d.Cluster.Room < splits {
		cramped = []string{d.Self.Name}
	}
	if len(cramped) > 0 {
		done(fmt.Errorf("waiting for these to report that they have room for more shards: %s", briefly(cramped)))
		return
	}
	count := d.Cluster.Shards << splits
	d.claim(fmt.Sprint(splitWords, count), func(r *Record) { r.noteShards(d.Cluster, make([]split.Stage, count)) }, done)
}

// ShardStatus describes the cluster's shards.
type ShardStatus struct {
	Shards int `json:"shards"`
	// Room is how many this process can have without starting again.
	Room int `json:"room"`
	// Stages counts the newest shards by theirs, until all are done. Percent of their data has been copied.
	Stages  map[string]int `json:"new_shards,omitempty"`
	Percent int            `json:"copied_percent,omitempty"`
}

// Shards describes those that this process knows of.
func (d *Directory) Shards() ShardStatus {
	s := ShardStatus{Shards: d.Cluster.ShardCount(), Room: d.Cluster.MaxShards()}
	if !d.splitting() {
		return s
	}
	s.Stages = map[string]int{}
	for shard := s.Shards / 2; shard < s.Shards; shard++ {
		p := d.table.leads[shard].Progress
		if p.Stage = max(p.Stage, d.shards.stages[shard]); p.Stage >= split.Following {
			p.Percent = 100
		}
		s.Stages[p.Stage.String()]++
		s.Percent += int(p.Percent)
	}
	s.Percent /= s.Shards / 2
	return s
}
