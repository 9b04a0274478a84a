package lane

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A restore, or the loss of two regions' data, lets other entries take positions that a session has
// seen. So a session names each position's tenure too. No two histories share one from where they
// part, as a cell that starts from old disks forms a new generation, whose terms have random bits.

// A TenureID stands for a tenure: the last bits of its epoch's era, and then a hash. It is zero
// for those up to format 4, whose sessions had none.
type TenureID uint32

const markHashBits = 22

// precedes reports whether m is of an earlier era than n. Eras wrap around, as serial numbers do.
func (m TenureID) precedes(n TenureID) bool {
	return n != 0 && (m == 0 || int32((n>>markHashBits-m>>markHashBits)<<markHashBits) > 0)
}

// TenureIDs has one for each position of a Vector.
type TenureIDs [topology.MaxRegions]TenureID

// Code codes the marks of a vector's positions.
func (m *TenureIDs) Code(c *wire.Codec, of *Vector) {
	if c.Decoding() {
		*m = TenureIDs{}
	}
	for id, position := range of {
		if position != 0 && c.Since(5) {
			wire.Int(c, &m[id])
		}
	}
}

// A Cursor is an entry in each lane, which someone has seen with all before it.
type Cursor struct {
	Positions Vector
	Marks     TenureIDs
	// Begun is set only for a session with a token. It is when that began: see rollback.go.
	Begun Date
}

// Merge takes the other's entries where they are further on.
func (s *Cursor) Merge(other Cursor) {
	for id, position := range other.Positions {
		if position > s.Positions[id] {
			s.Positions[id], s.Marks[id] = position, other.Marks[id]
		}
	}
}

// Code implements wire.Value.
func (s *Cursor) Code(c *wire.Codec) {
	s.Positions.Code(c)
	s.Marks.Code(c, &s.Positions)
	if c.Since(6) {
		wire.Int(c, &s.Begun)
	}
}

// An Ancestry lists the tenures that a replica has applied. It is immutable.
type Ancestry struct {
	lanes    [topology.MaxRegions][]opening
	rollback Date
}

type opening struct {
	position Position
	mark     TenureID
}

// Ancestry returns one that stays true until the next opening or Rollback is applied. It takes the date of the last that the data had in another shard.
func (s *State) Ancestry(earlier Date) *Ancestry {
	a := &Ancestry{rollback: max(s.rollback, earlier)}
	for id := range s.Logs {
		log := &s.Logs[id]
		for _, start := range log.startsUpTo(log.Applied) {
			if log.Modern.Reaches(start.Position) {
				a.lanes[id] = append(a.lanes[id], opening{start.Position, markOf(start)})
			}
		}
	}
	return a
}

func markOf(p Point) TenureID {
	var b [16]byte
	binary.LittleEndian.PutUint64(b[:], uint64(p.Epoch))
	binary.LittleEndian.PutUint64(b[8:], uint64(p.Term))
	return TenureID(p.Epoch.Era())<<markHashBits | max(1, TenureID(xxhash.Sum64(b[:]))%(1<<markHashBits))
}

// Mark returns that of an applied position, or of a later one in the same tenure.
func (a *Ancestry) Mark(id ID, position Position) TenureID {
	for _, o := range slices.Backward(a.lanes[id]) {
		if o.position <= position {
			return o.mark
		}
	}
	return 0
}

// Marks returns those of some such positions, and whether they show a session to have seen entries
// that are lost. Its marks stay in those lanes, so that no later sight hides the loss.
func (a *Ancestry) Marks(positions *Vector, session *Cursor) (marks TenureIDs, lost bool) {
	for id, position := range positions {
		if seen := session.Positions[id]; seen != 0 && a.refutes(ID(id), seen, session.Marks[id], position) {
			marks[id], lost = session.Marks[id], true
		} else if position != 0 {
			marks[id] = a.Mark(ID(id), position)
		}
	}
	return marks, lost || session.Begun != 0 && session.Begun < a.rollback
}

// refutes reports whether a lane that is known up to some position can never have an entry that was seen.
// Beyond that position any tenure may yet begin, but for one of an earlier era.
func (a *Ancestry) refutes(id ID, seen Position, mark TenureID, known Position) bool {
	own := a.Mark(id, seen)
	return seen <= known && mark != own || mark.precedes(own)
}
