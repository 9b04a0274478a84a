// Package snapshot streams a snapshot of a shard from one replica to another.
//
// The receiver drives. Each Request says where it stands and how far the sender may go,
// which is one flow.Window further. No timer sends anything twice: a receiver that has
// heard nothing asks where the sender stands, and the answer queues behind the data. Only
// a gap in that order shows a loss, so a link can be as slow as it likes.
//
// A record that is much larger than the window goes in pieces, so that both ends see it move.
//
// A Position is all that a receiver needs in order to go on, even on another machine,
// for as long as the sender keeps the snapshot.
//
// Both ends are state machines, which put up with messages that are lost, repeated or
// out of order. They know a store only as a Source of chunks between cursors.
package snapshot

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/filecopy"
)

// An ID names a snapshot. Its sender draws it, so no two have the same. Zero is none.
type ID uint64

// A Position is a place between two chunks of a snapshot.
type Position struct {
	Snapshot ID
	// Cursor is the store's, and empty at both ends.
	Cursor []byte
	// Offset counts the bytes before it.
	Offset int64
}

// Code implements wire.Value.
func (p *Position) Code(c *wire.Codec) {
	wire.Int(c, &p.Snapshot)
	c.Bytes(&p.Cursor)
	wire.Int(c, &p.Offset)
}

// A Cut is a place inside a chunk that travels in pieces. The zero Cut is its start.
type Cut struct {
	// ReadBytes is the limit that the chunk was read with, and Skip the bytes of it that came before.
	ReadBytes, Skip int
}

// Code implements wire.Value.
func (x *Cut) Code(c *wire.Codec) {
	wire.Int(c, &x.ReadBytes)
	wire.Int(c, &x.Skip)
	c.Require(x.Skip >= 0)
}

// Wants say which snapshot would do.
type Wants struct {
	// Needs is how far it must have applied each lane.
	Needs lane.Vector
	// Merging, unless zero, is how far the receiver has. It keeps its own data, and wants only
	// the part in which the snapshot is ahead.
	Merging lane.Vector
	// Has, unless zero, is the fingerprint of the receiver's data. If the sender's is the same, it
	// wants what that has staged instead.
	Has uint64
	// Files says that it can take a copy by files, of which it already has those that are Held.
	Files bool
	Held  []filecopy.ID
}

// A Request asks for the chunks from a position on. The zero position asks for a new snapshot.
type Request struct {
	Position
	Cut Cut
	// Stream names a run of chunks. The sender goes back to the position only for a new one.
	Stream uint64
	Wants
	// Limit is the offset to stop at, and ChunkBytes the size to send in.
	Limit      int64
	ChunkBytes int
	// SentAt is on the receiver's clock.
	SentAt time.Duration
	// Probe asks for a Mark. Done says that the snapshot is no longer wanted.
	Probe, Done bool
}

// Code implements wire.Value.
func (m *Request) Code(c *wire.Codec) {
	m.Position.Code(c)
	m.Cut.Code(c)
	wire.Int(c, &m.Stream)
	m.Needs.Code(c)
	m.Merging.Code(c)
	wire.Int(c, &m.Has)
	wire.Int(c, &m.Limit)
	wire.Int(c, &m.ChunkBytes)
	wire.Int(c, &m.SentAt)
	c.Bool(&m.Probe)
	c.Bool(&m.Done)
	if c.Since(filecopy.Since) {
		c.Bool(&m.Files)
		wire.Ints(c, &m.Held, math.MaxInt32)
	}
}

// Kind says what a Chunk brings.
type Kind uint8

// The kinds of chunk.
const (
	Data    Kind = iota
	Mark         // only the position that the sender has reached
	Refusal      // word that the sender has no such snapshot
)

// A Chunk is the part of a snapshot that begins at a position.
type Chunk struct {
	Position
	// Cut is where a piece begins, and NextCut where it ends, unless it is its chunk's last.
	Cut, NextCut Cut
	Kind         Kind
	Stream       uint64
	// Echo is the last request's SentAt, plus the time since that arrived.
	Echo time.Duration
	// TotalBytes estimates the last offset.
	TotalBytes int64
	Effects    []byte
	// Next is the cursor after the effects. The last chunk has none, and has the
	// snapshot's Meta instead.
	Next, Meta []byte
}

// Code implements wire.Value.
func (m *Chunk) Code(c *wire.Codec) {
	m.Position.Code(c)
	m.Cut.Code(c)
	m.NextCut.Code(c)
	wire.Int(c, &m.Kind)
	wire.Int(c, &m.Stream)
	wire.Int(c, &m.Echo)
	wire.Int(c, &m.TotalBytes)
	c.Bytes(&m.Effects)
	c.Bytes(&m.Next)
	c.Bytes(&m.Meta)
}

// Last reports whether a chunk of data ends its snapshot.
func (m *Chunk) Last() bool { return len(m.Next) == 0 && m.NextCut == Cut{} }

// End returns the position after a chunk of data. Even an empty one moves the offset on.
func (m *Chunk) End() Position {
	return Position{m.Snapshot, m.Next, m.Offset + max(1, int64(len(m.Effects)))}
}
