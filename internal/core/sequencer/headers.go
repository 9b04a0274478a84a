package sequencer

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mobility"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An emptied partition gives up its header in two steps. It is handed off to its first lane, as
// in any move. That lane's owner then deletes the header, which changes no route, and raises the
// slot's floor to its Moves. Nothing depends on the partition's really being empty.
//
// A floor rises without a handoff, so a request may have been sent under a lower one and yet be
// current. It is, unless its own partition has given up a header with more Moves. The sequencer
// remembers what was given up lately, and refuses a request that is too old for it to tell.

// Header returns a partition's header, as a transaction sees it.
func Header(tx *store.Tx, cluster *topology.Cluster, name []byte, hash uint64) (partition.Header, error) {
	header, stored, err := Home(tx, cluster, name, hash)
	if err == nil && !stored {
		header.Moves, err = floor(tx, header)
		header.Base = header.Moves
	}
	return header, err
}

// Home is Header for a caller that needs no Moves. It also reports whether the header is stored.
func Home(tx *store.Tx, cluster *topology.Cluster, name []byte, hash uint64) (header partition.Header, stored bool, err error) {
	value, stored := tx.Get(store.Headers, name)
	header, err = HomeFrom(value, cluster, name, hash)
	return header, stored, err
}

// HomeFrom is Home for a caller that has what is stored, or nil.
func HomeFrom(stored []byte, cluster *topology.Cluster, name []byte, hash uint64) (partition.Header, error) {
	if stored == nil {
		return partition.First(cluster, name, hash), nil
	}
	return partition.DecodeHeader(stored)
}

func floor(tx *store.Tx, first partition.Header) (uint32, error) {
	value, stored := tx.Get(store.Headers, partition.FloorName(first))
	if !stored {
		return 0, nil
	}
	header, err := partition.DecodeHeader(value)
	return header.Moves, err
}

func (s *Sequencer) header(name []byte, hash uint64) partition.Header {
	header, err := Header(&s.tx, s.Cluster, name, hash)
	s.must(err)
	return header
}

func (s *Sequencer) must(err error) {
	if err != nil {
		s.Env.Fail(err)
	}
}

// Vacate takes a partition one step toward having no header, unless it is pinned or fenced.
func (s *Sequencer) Vacate(name []byte) { s.vacate(name, nil) }

func (s *Sequencer) vacate(name []byte, reads *store.ReadSet) {
	tx, slot, hash := &s.tx, partition.Slot(name), partition.Hash(name)
	if s.Log.Full() || !s.room.hasSpare() || !s.serves(slot) {
		return
	}
	s.begin(slot, reads)
	first := partition.First(s.Cluster, name, hash)
	header, stored, err := Home(tx, s.Cluster, name, hash)
	switch s.must(err); {
	case !stored || header.Lane != s.Lane || header.Pinned || header.Fence != 0:
	case first.Lane == s.Lane:
		s.dropHeader(slot, name, header, first)
	case s.welcomes(first.Lane.Native(), header):
		s.handOff(name, header, first.Lane.Native(), mobility.Emptied)
		s.commit(name, hash, &header)
	}
	if !s.endedCold() {
		s.closeEntryIfFull()
	} else if reads = tx.ReadSet(); !reads.Failed() {
		s.Env.Fetch(reads, false, func() { s.vacate(name, reads) })
	}
}

func (s *Sequencer) dropHeader(slot topology.Slot, name []byte, header, first partition.Header) {
	moves, err := floor(&s.tx, first)
	if s.must(err); s.tx.Err() != nil {
		return
	}
	s.Logger.Debug("giving up a header")
	recent := s.dropped.current(s.Env.Now())
	recent.moves[string(name)] = header.Moves
	if header.Moves > moves {
		key := floorKey{slot, first.Chosen}
		if _, raised := recent.floors[key]; !raised {
			recent.floors[key] = moves
		}
		s.putHeader(partition.FloorName(first), partition.Header{Lane: s.Lane, Moves: header.Moves})
		s.raisedFloors.Push(change{uint64(slot), s.nextPosition()})
	}
	s.tx.Delete(store.Headers, name)
	s.commit(name, partition.Hash(name), &header)
}

// stayed reports whether a partition that is in its first lane, and has not moved since it last had
// no header, is sure not to have left since a task was sent.
func (s *Sequencer) stayed(t *task) bool {
	name := t.Request.Partition
	first := partition.First(s.Cluster, name, t.hash)
	bound, err := floor(&s.tx, first)
	s.must(err)
	for _, d := range s.dropped.periods { // from the later
		if moves, found := d.moves[string(name)]; found {
			return t.Moves >= moves
		}
		if before, raised := d.floors[floorKey{t.Request.Slot, first.Chosen}]; raised {
			bound = before
		}
	}
	return t.Moves >= bound
}

// dropped is what the tenure has given up in this period and the last. Each is at least
// as long as a request may be under way, though only progress depends on that.
type dropped struct {
	periods [2]period
	turnAt  time.Duration
}

type period struct {
	moves  map[string]uint32   // of each header
	floors map[floorKey]uint32 // as they were before they rose
}

type floorKey struct {
	slot  topology.Slot
	named bool
}

func (d *dropped) age(now time.Duration) {
	if now >= d.turnAt {
		d.periods, d.turnAt = [2]period{{}, d.periods[0]}, now+call.Timeout
	}
}

func (d *dropped) current(now time.Duration) *period {
	if d.age(now); d.periods[0].moves == nil {
		d.periods[0] = period{make(map[string]uint32), make(map[floorKey]uint32)}
	}
	return &d.periods[0]
}

// AppendRoute writes the reply to HS.HOME. The lanes of a new shard begin at low epochs, so each split counts as a move.
func AppendRoute(b []byte, cluster *topology.Cluster, shard topology.Shard, h *partition.Header, epoch lane.Epoch, resp3 bool) []byte {
	var pinned int64
	if h.Pinned {
		pinned = 1
	}
	b = resp.AppendMap(b, 5, resp3)
	b = resp.AppendBulkString(resp.AppendBulkString(b, "region"), cluster.Regions[epoch.Owner()])
	b = resp.AppendInt(resp.AppendBulkString(b, "epoch"), (&partition.Header{Moves: h.Moves + uint32(cluster.SplitOf(shard))}).Epoch(epoch))
	b = resp.AppendBulkString(resp.AppendBulkString(b, "lane"), cluster.Regions[h.Lane])
	b = resp.AppendInt(resp.AppendBulkString(b, "moves"), int64(h.Handoffs()))
	return resp.AppendInt(resp.AppendBulkString(b, "pinned"), pinned)
}
