package engine

import (
	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

// A Log is what a program at its home knows of the lane that it writes to.
type Log struct {
	// Feeds are those for which the lane logs changes.
	Feeds []event.Feed
	// Only a program in mode Relay has the rest. It comes after entry Head, and Alone says that it has the next to itself.
	Lane  lanepos.ID
	Head  lanepos.Position
	Alone bool
}

// Env is what a program may know of the world.
type Env struct {
	// Cluster is the cluster's id, which is random. Founding changes when its folders are restored.
	Cluster  string
	Founding uint64
	// Topology is nil in a folder that was set aside, which is in no cluster.
	Topology  *topology.Cluster
	Partition []byte
	// Confined refuses a program that opens a key of another partition. None should get this far.
	Confined bool
	// Unix time is from NowMillis to SpreadMillis later, unless it is Undated. A key is
	// overdue by the first, and a time to live counts from the last, so none is cut short.
	NowMillis, SpreadMillis int64
	Undated                 bool
	// HorizonMillis is no earlier than the date of any write that the partition has had at another home.
	HorizonMillis int64
	// Seed is the source of versions, collection ids and random draws. No two
	// writes may share one.
	Seed uint64
	// Outdated says that a watched key may have changed, whatever its version.
	Outdated bool
	// Brevity makes an expensive program give up, as others are waiting for the goroutine.
	Brevity Brevity
	// Local gives a program at its home the steps of a local read.
	Local bool
	// Afford, unless nil, is asked before a reply gets a large buffer, or a script a large heap.
	Afford func(bytes int) bool
	// Late, unless nil, is asked now and then. It makes a run give up as a brief one would.
	Late func() bool
	// Slow, unless nil, says that the run has kept its partition for long. One that can stop part of the way does.
	Slow func() bool
	// Full names a region that has no room for more data, if there is one, and Shortage says how little.
	Full     string
	Shortage headroom.Level
	// Format is the one that the cluster writes.
	Format wire.Version
	// Fenced says that the cluster's fence is up.
	Fenced bool
	// Unfenced says that the caller has read the partition's header in the same transaction, and that has no fence.
	Unfenced bool
	// Log is nil unless the program is at its home, and either that has feeds or the mode is Relay.
	Log *Log
}

// A Report tells what a program met.
type Report struct {
	// Overdue means that a read-only transaction met something that only the
	// home can settle, such as an expired key. The reply is void.
	Overdue bool
	// Undated means that the program needed the time, which was not known. The
	// reply and the writes are void.
	Undated bool
	// Expensive means that the program was to be brief, and is not, or is late. The reply and the
	// writes are void.
	Expensive bool
	// Unaffordable means the same, of a program that Afford turned down.
	Unaffordable bool
	// Exhausted means that the program ran out of steps, which its reply says.
	Exhausted bool
	// Versions means that the reply is a list of those, and no error.
	Versions bool
	// Found means that some key existed.
	Found bool
	// Remembered means that the program's ONCE id now has an outcome.
	Remembered bool
	// Consumed means that the program has read a feed's stream, as one of a group.
	Consumed bool
	// DateMillis, unless zero, is a date that its entry must not be earlier than.
	DateMillis int64
	// Keys is how the writes change the number of keys.
	Keys keycount.Count
	// Fenced means that the program did not run, as its partition is being restored.
	// Refenced means that it has changed the partition's Fence, which is for the caller to store.
	Fenced, Refenced bool
	Fence            uint64
}
