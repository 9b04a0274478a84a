package sequencer

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mobility"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func (s *Sequencer) putHeader(name []byte, header partition.Header) {
	s.tx.Put(store.Headers, name, header.Encode())
}

// handOff makes the next entry the partition's last in this lane. The new
// lane's owner writes for it once it has applied that entry.
func (s *Sequencer) handOff(name []byte, header partition.Header, to topology.Region, why mobility.Reason) {
	header.Lane, header.Moves = lane.ID(to), header.Moves+1
	header.From, header.At = s.Lane, s.nextPosition()
	s.putHeader(name, header)
	s.entry.Handoffs = append(s.entry.Handoffs, Handoff{bytes.Clone(name), header.Lane, why, s.leave(name)})
	// The new home's partner can confirm nothing more of that lane until it has this entry too.
	s.entry.waiting = s.entry.waiting.With(to).With(s.Cluster.ByDistance(to)[1])
	if header.Chosen && why != mobility.Emptied {
		*s.Moves++
	}
}

// welcomes reports whether a partition may move unasked. Its calls are served either way, so that
// is worth no risk to the new home's other users.
func (s *Sequencer) welcomes(to topology.Region, header partition.Header) bool {
	return s.Regions.Reach(to, header) == lane.ReachesPartners
}

// move carries out HS.MOVE.
func (s *Sequencer) move(r *call.Request, header partition.Header) status {
	kept := r.KeepPin && header.Pinned
	switch header.Pinned = r.Pin; {
	case s.tx.Err() != nil:
		return needsLoad
	case r.Fenced && !s.feeds.fenced:
		s.result.Reply = resp.AppendError(s.result.Reply, restores.LoadLifted)
		return settled
	case kept && lane.ID(r.Region) != s.Lane:
		s.result.Reply = resp.AppendError(s.result.Reply, "PINNED the partition is pinned in another region")
		return settled
	case kept:
	case s.Regions.Reach(r.Region, header) == lane.ReachesNoHome:
		return s.refuse("that region is down, drained or still catching up")
	case lane.ID(r.Region) == s.Lane:
		s.putHeader(r.Partition, header)
	default:
		s.handOff(r.Partition, header, r.Region, mobility.Ordered)
	}
	s.result.Reply = resp.AppendSimple(s.result.Reply, "OK")
	return settled
}

// follow moves a partition to where it has just been written from, if it should
// be. The handoff shares the write's entry, and so its trip.
func (s *Sequencer) follow(writer topology.Region, name []byte, header partition.Header, hash uint64, now time.Duration) {
	why := s.Policy.Write(hash, writer, now)
	first := !header.Chosen && s.tx.WrittenBytes() > 0
	if first {
		why = mobility.Placed
		if region, named := partition.Named(s.Cluster, name); named && s.welcomes(region, header) { // which was added later
			writer = region
		}
	}
	switch {
	case header.Pinned, len(name) > engine.MaxKeyBytes: // which has no keys, though a DEL may name it
	case (why != mobility.Stay && header.Chosen || first) && lane.ID(writer) != s.Lane && s.welcomes(writer, header):
		s.handOff(name, header, writer, why)
	case first:
		s.putHeader(name, header)
	}
}

// Visit moves a partition to where it is being read, if it should be.
func (s *Sequencer) Visit(reader topology.Region, name []byte) {
	if !s.slots.Has(partition.Slot(name)) {
		return
	}
	why := s.Policy.Visit(partition.Hash(name), reader, s.Env.Now())
	if why != mobility.Stay && lane.ID(reader) != s.Lane {
		s.sendAway(name, reader, why, nil)
	}
}

// sendAway hands a partition off, in a transaction of its own.
func (s *Sequencer) sendAway(name []byte, to topology.Region, why mobility.Reason, reads *store.ReadSet) {
	tx, hash := &s.tx, partition.Hash(name)
	if !s.room.hasSpare() || !s.serves(partition.Slot(name)) {
		return
	}
	s.begin(partition.Slot(name), reads)
	if header := s.header(name, hash); tx.Err() == nil && header.Lane == s.Lane && !header.Pinned && s.welcomes(to, header) {
		s.handOff(name, header, to, why)
		s.commit(name, hash, &header)
	}
	if !s.endedCold() {
		return
	}
	if reads = tx.ReadSet(); !reads.Failed() {
		s.Env.Fetch(reads, false, func() { s.sendAway(name, to, why, reads) })
	}
}
