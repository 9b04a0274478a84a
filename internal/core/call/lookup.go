package call

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/command"
)

// Lookups are the keys of a stream's next few requests.
type Lookups struct {
	Stream Stream
	Keys   []Lookup
	// Env is the world in which the reads of those that are Ready are to run.
	Env command.Env
	// Values has the copies that the keys were given. It is reused for the next keys.
	Values []byte
}

// A Lookup stands in for a Read of one key, with no session token.
type Lookup struct {
	Key, Partition []byte
	Slot           topology.Slot
	// Plain says that the request is such a read. Otherwise the key is only a hint, and Read says
	// whether its value is about to be read on this goroutine.
	Plain, Read bool
	// NoMove is Request's.
	NoMove bool

	// Ready says that Stored is what such a read would have found, with every proof that it needs,
	// and that no call of the stream on the partition was in progress. Stored is nil if the key is
	// missing, and lasts until its Lookups are next used.
	Ready  bool
	Stored []byte
}
