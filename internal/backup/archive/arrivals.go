package archive

import (
	"context"
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/sends"
)

// UnderWay returns those of some sends that are for a chosen partition, and that it has yet to run. It reads only their receivers.
func (m *Moment) UnderWay(ctx context.Context, unsettled []sends.Unsettled) ([]sends.Unsettled, error) {
	all := reading{Moment: m, ranks: m.chosenRanks()}
	incoming := map[topology.Shard]map[string][]sends.Unsettled{}
	for _, s := range unsettled {
		if shard := m.ShardOf(s.To); all.chosen(s.To) {
			if incoming[shard] == nil {
				incoming[shard] = map[string][]sends.Unsettled{}
			}
			incoming[shard][string(s.To)] = append(incoming[shard][string(s.To)], s)
		}
	}
	var underWay []sends.Unsettled
	for _, shard := range slices.Sorted(maps.Keys(incoming)) {
		receivers, byName := *m, incoming[shard]
		receivers.names, receivers.Advanced = nil, nil
		names := slices.Sorted(maps.Keys(byName))
		for _, name := range names {
			receivers.names = append(receivers.names, []byte(name))
		}
		if err := receivers.Each(ctx, shard, func(p *Partition) error {
			byName[string(p.Name)] = sends.NotRun(p.Effects, byName[string(p.Name)])
			return nil
		}); err != nil {
			return nil, err
		}
		for _, name := range names {
			underWay = append(underWay, byName[name]...)
		}
	}
	return underWay, nil
}
