package directory

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Relieved reports whether a node's saved directory shows that it has given up every replica.
func Relieved(saved []byte, self topology.Node) bool {
	records, err := unpack(new(wire.Format), saved)
	return err == nil && slices.ContainsFunc(records, func(r *Record) bool { return r.Region == self.Region && !r.Places(self.ID) })
}
