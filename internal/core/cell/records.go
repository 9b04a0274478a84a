package cell

import (
	"math"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
)

// barrier is the record that follows an operator's order.
type barrier struct{}

func (*barrier) Code(*wire.Codec) {}

// records are the data of one entry of the cell's Raft log. Members pass it on as
// it was written, however many releases ago.
type records []wire.Value

var recordKinds = wire.NewUnion(
	&lane.Batch{}, &lane.Seal{}, &lane.Recovered{}, &lane.Drain{}, &lapsed{}, &receiver.Freeze{}, &receiver.Chunk{},
	&lane.RetentionPoint{}, &receiver.Thaw{},
).Since(2, &barrier{}, &lane.LostRegion{}, &lane.LostNode{}, &lane.Doubt{}, &lane.Reset{}, &lane.Merge{}, &prune{}, &lane.Level{}).
	Since(5, &lane.Renewals{}).Since(6, &lane.Rollback{}, &lane.Stages{})

func (r *records) Code(c *wire.Codec) {
	c.Stamp()
	wire.Refill(c, (*[]wire.Value)(r), math.MaxInt, func(v *wire.Value, c *wire.Codec) { recordKinds.Code(c, v) })
}

// release lets go of the bytes that the records point to, and keeps those that can be decoded into again.
func (r *records) release() {
	for i, record := range *r {
		if kept, ok := record.(wire.Resettable); ok {
			kept.Reset()
		} else {
			(*r)[i] = nil
		}
	}
}

// firstEntry returns how many of the records share the next Raft entry, and at most how large that is. Only
// a large record makes a large entry, since all that follow one for a while travel in a costlier way.
func (r records) firstEntry() (n, bytes int) {
	for ; n < len(r); n++ {
		size := sizeOf(r[n])
		if n > 0 && bytes+size >= lane.LargeBytes {
			break
		}
		bytes += size
	}
	return n, bytes
}

// sizeOf estimates a record's encoded size, from above.
func sizeOf(record wire.Value) int {
	bytes := 64
	switch r := record.(type) {
	case *lane.Batch:
		for i := range r.Entries {
			bytes += len(r.Entries[i].Payload) + 32
		}
	case *receiver.Chunk:
		bytes += len(r.Effects)
	}
	return bytes
}
