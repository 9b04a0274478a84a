package dispute

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Round counts a shard's disputes that have been settled.
type Round uint64

// A Claim describes a replica's data. Sound replicas that have applied the same make the same.
type Claim struct {
	At     lane.Vector
	Digest uint64
}

// abstention is the claim of a replica whose cell came empty, and needs a copy. No data makes it, as it is at no position.
var abstention = Claim{Digest: 1}

// Code implements wire.Value.
func (m *Claim) Code(c *wire.Codec) {
	m.At.Code(c)
	wire.Fixed(c, &m.Digest)
}

// A Verdict ends a dispute. The zero value is that of a shard that has had none.
type Verdict struct {
	Round Round
	Claim Claim
	// Cleared are the nodes that were known to have made that claim.
	Cleared []topology.NodeID
	// Unfit are the values that are lost in the data that won.
	Unfit []store.NameHash
}

// Code implements wire.Value.
func (m *Verdict) Code(c *wire.Codec) {
	wire.Int(c, &m.Round)
	m.Claim.Code(c)
	wire.Ints(c, &m.Cleared, math.MaxInt16)
	wire.Ints(c, &m.Unfit, math.MaxInt32)
}

// A Statement says where a replica stands. It is repeated for as long as that is in or after a dispute.
type Statement struct {
	// Settled is the round of the last verdict that it has obeyed, and Open says that it awaits another.
	Settled Round
	Open    bool
	// Claim is at no position while it has none to make.
	Claim Claim
}

// Code implements wire.Value.
func (m *Statement) Code(c *wire.Codec) {
	wire.Int(c, &m.Settled)
	c.Bool(&m.Open)
	m.Claim.Code(c)
}

// State is what a replica saves with its data.
type State struct {
	Verdict Verdict
	Open    bool
	// Outvoted says that this data lost, and is yet to be replaced.
	Outvoted bool
}

// Unchecked returns the state of data that was saved before format 5. Nothing tied its files to each other,
// so only other replicas can show that none is an old one. No verdict is for an abstention.
func Unchecked() State { return State{Verdict: Verdict{Claim: abstention}} }

func (m *Verdict) unchecked() bool { return m.Claim == abstention }

// Code implements wire.Value.
func (s *State) Code(c *wire.Codec) {
	s.Verdict.Code(c)
	c.Bool(&s.Open)
	c.Bool(&s.Outvoted)
}
