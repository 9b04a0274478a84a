package cell

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
)

// Depose gives no word on a load that the replica has yet to apply, as only that would show where its lanes end.
func (m machine) Depose(entries [][]byte) []byte {
	var logged []wire.Value
	for _, data := range entries {
		for _, record := range m.decodeRecords(data) {
			switch record.(type) {
			case *receiver.Chunk, *lane.Merge, *lane.Level:
				return nil
			}
			logged = append(logged, record)
		}
	}
	return m.format.Append(nil, m.lanes.Depose(logged))
}

func (l *leader) DiskSummary(node topology.NodeID) *lane.DiskSummary {
	if d, data := new(lane.DiskSummary), l.group.DiskSummary(node); data != nil && wire.Decode(data, d) == nil {
		m := l.group.Bystander(node)
		d.Member = lane.Member{Node: node, Forgot: m.Forgot, Since: lane.Generation(m.Since), Away: m.Away}
		d.Outranks = l.group.OutrankedBy(node)
		return d
	}
	return nil
}
