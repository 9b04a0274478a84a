package partition

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A partition that has given up its header must not go back in Moves: clients would see its
// epoch fall, and a request from before a handoff would look current. So each slot keeps a
// floor for the partitions whose first lane is the same: the highest Moves that any gave up.
// One without a header counts from there.
//
// A floor is stored as the header of a partition in that lane, which only the lane's owner writes.

// floorPrefix has a tag inside, and so begins no partition's name.
const floorPrefix = "{f}"

// FloorName names the floor for a First header. Partitions that are named after a region have
// their own, which keys that come and go by the million do not raise.
func FloorName(first Header) []byte {
	kind := int(first.Lane) << 1
	if first.Chosen {
		kind |= 1
	}
	return floorNames[kind]
}

var floorNames = func() (names [2 * topology.MaxRegions][]byte) {
	for kind := range names {
		names[kind] = append([]byte(floorPrefix), byte(kind))
	}
	return names
}()

// IsFloor reports whether a stored header is a floor.
func IsFloor(name []byte) bool { return bytes.HasPrefix(name, []byte(floorPrefix)) }
