package transport

import (
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A Path stands in for the network under one connection, in tests and in a cluster on one
// machine. Package netem has one. It stamps each frame as it leaves, and the peer's Path is
// given the frame with its stamp, to hand on when it sees fit.
type Path interface {
	// Depart stamps a frame of the stream, or reports that it is lost. Any goroutine may call
	// it and the next three.
	Depart(bytes int) (stamp time.Duration, ok bool)
	// DepartRepeat does so for all the datagrams of a repeat, and Loses draws the fate of each.
	DepartRepeat(bytes int) (stamp time.Duration, ok bool)
	Loses() bool
	// Packets takes the place of the kernel's counts.
	Packets() (sent, retransmitted uint32)

	// Open says where frames go once they have arrived, and what to call after that.
	// That loop calls the remaining methods.
	Open(loop *poll.Loop, arrive, arriveRepeat func(sequence uint64, frame []byte), shrunk func())
	Carry(stamp time.Duration, sequence uint64, frame []byte, bytes int)
	CarryRepeat(stamp time.Duration, sequence uint64, frame []byte)
	// Overtakes reports whether a repeat may arrive before the stream's copy of its frame.
	Overtakes(stamp time.Duration, sequence uint64) bool
	// Forget says that the stream's frames up to one need no longer arrive.
	Forget(upTo uint64)
	// LeastDelay returns that of the shortest link into this region, or zero if none has any.
	LeastDelay() time.Duration
	// Held returns how much of the stream has yet to arrive.
	Held() (bytes int)
	Close()
}

// pathBytes may be held by a Path before its connection is no longer read.
const pathBytes = 8 << 20
