package cell

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mobility"
)

// handOff makes the next entry the partition's last in this lane. The new
// lane's owner writes for it once it has applied that entry.
func (d *sequencer) handOff(name []byte, header partition.Header, to topology.Region, why mobility.Reason) {
	header.Lane, header.Moves = lane.ID(to), header.Moves+1
	header.From, header.At = d.lane, d.nextPosition()
	putHeader(&d.scratch.tx, name, header)
	d.entry.Handoffs = append(d.entry.Handoffs, handoff{bytes.Clone(name), header.Lane, why})
	d.waiting = d.waiting.With(to)
	if header.Chosen {
		d.counters.Moves++
	}
}

// welcomes reports whether a region can take partitions: it owns its own lane.
func (d *sequencer) welcomes(region topology.Region) bool {
	if int(region) >= len(d.cluster.Regions) {
		return false
	}
	owner, serving := d.replicator.Owner(lane.ID(region))
	return serving && owner == region
}

// move carries out HS.MOVE, or says why it cannot.
func (d *sequencer) move(r *call.Request, header partition.Header) (cause string) {
	header.Pinned = r.Pin
	switch {
	case !d.welcomes(r.Region):
		return "that region is down, drained or still catching up"
	case lane.ID(r.Region) == d.lane:
		putHeader(&d.scratch.tx, r.Partition, header)
	default:
		d.handOff(r.Partition, header, r.Region, mobility.Ordered)
	}
	return ""
}

// follow moves a partition to where it has just been written from, if it should
// be. The handoff shares the write's entry, and so its trip.
func (d *sequencer) follow(writer topology.Region, name []byte, header partition.Header, hash uint64) {
	tx, why := &d.scratch.tx, d.policy.Write(hash, writer, d.env.Now())
	first := !header.Chosen && tx.WrittenBytes() > 0
	if first {
		why = mobility.Placed
	}
	switch {
	case header.Pinned:
	case (why != mobility.Stay && header.Chosen || first) && lane.ID(writer) != d.lane && d.welcomes(writer):
		d.handOff(name, header, writer, why)
	case first:
		putHeader(tx, name, header)
	}
}

// visit moves a partition to where it is being read, if it should be.
func (d *sequencer) visit(reader topology.Region, name []byte) {
	if d.cluster.ShardOf(partition.Slot(name)) != d.shard {
		return
	}
	why := d.policy.Visit(partition.Hash(name), reader, d.env.Now())
	if why != mobility.Stay && lane.ID(reader) != d.lane {
		d.sendAway(name, reader, why, 0)
	}
}

// sendAway hands a partition off, in a transaction of its own.
func (d *sequencer) sendAway(name []byte, to topology.Region, why mobility.Reason, a attempt) {
	tx, hash := &d.scratch.tx, partition.Hash(name)
	if !d.current() || !d.welcomes(to) || !d.tickets.channels[d.lane].gate.hasRoom(hash) {
		return
	}
	d.pending.Begin(tx, partition.Slot(name))
	a.limit(tx)
	if header := d.header(tx, name, hash); tx.Err() == nil && header.Lane == d.lane && !header.Pinned {
		d.handOff(name, header, to, why)
		d.commit(&header)
	}
	if d.endedCold(tx) && a < lastAttempt && !d.diskReader.congested(d.env.Now()) {
		d.fetch(tx.Misses(), func() { d.sendAway(name, to, why, a+1) })
	}
}
