package event

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	// ErrorsKey is the stream that lists the sends that failed at their receivers. It has no user's values.
	ErrorsKey = "homestead:send-errors"
	// RestoreKey has the progress of a whole restore, while that is filling the cluster.
	RestoreKey = "homestead:restore"
	// MaxSendBytes bounds the command in one HS.SEND.
	MaxSendBytes = 1 << 20
)

// ErrorsKeyOf returns the key of the stream, in a sender's own partition, that has its failed sends.
func ErrorsKeyOf(sender []byte) []byte { return []byte(ErrorsKey + ":{" + string(sender) + "}") }

// A Send is a command that one partition has promised to run in another. Its sender stores it until it has.
type Send struct {
	From, To []byte
	// Number grows with each of a sender's. A receiver remembers the last that it has run of each sender.
	Number uint64
	// AtMillis is when it was sent.
	AtMillis int64
	// Restored says that it came from a backup.
	Restored bool
	Command  [][]byte
}

// Code implements wire.Value.
func (s *Send) Code(c *wire.Codec) {
	c.Bytes(&s.From)
	c.Bytes(&s.To)
	wire.Int(c, &s.Number)
	wire.Int(c, &s.AtMillis)
	c.Bool(&s.Restored)
	wire.Slice(c, &s.Command, math.MaxInt, func(word *[]byte, c *wire.Codec) { c.Bytes(word) })
}

// Size estimates the memory that the send takes.
func (s *Send) Size() int {
	const ownBytes, sliceBytes = 96, 24
	size := ownBytes + len(s.From) + len(s.To)
	for _, word := range s.Command {
		size += sliceBytes + len(word)
	}
	return size
}

// A Parcel is some sends, with each sender's in order.
type Parcel struct {
	// AfterMillis is a date that the write must be later than. No restore can then
	// have it without the writes that led to it, though those are in other shards.
	AfterMillis int64
	Sends       []Send
}

// Code implements wire.Value.
func (p *Parcel) Code(c *wire.Codec) {
	wire.Int(c, &p.AfterMillis)
	wire.Slice(c, &p.Sends, math.MaxInt, (*Send).Code)
}

// Receivers are the names of some partitions.
type Receivers [][]byte

// Code implements wire.Value.
func (r *Receivers) Code(c *wire.Codec) {
	wire.Slice(c, (*[][]byte)(r), math.MaxInt, func(name *[]byte, c *wire.Codec) { c.Bytes(name) })
}

// A Receipt says what came of a parcel.
type Receipt struct {
	// Done counts the first sends, which have all had their run. This write Ran some of them, and of those some Failed.
	Done, Ran, Failed int
	// AtMillis is the receiver's date.
	AtMillis int64
}

// Code implements wire.Value.
func (r *Receipt) Code(c *wire.Codec) {
	wire.Int(c, &r.Done)
	wire.Int(c, &r.Ran)
	wire.Int(c, &r.Failed)
	wire.Int(c, &r.AtMillis)
}
