package host

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

func TestAStartGivesNoCreditThatACarryHasSpent(t *testing.T) {
	const entryBytes = 1000
	type span struct{ first, last group.Index }
	for name, c := range map[string]struct {
		spans []span
		want  int // entries' worth
	}{
		"nothing was carried":          {[]span{{1, 90}}, 90},
		"a carry was cut short":        {[]span{{1, 90}, {1, 30}}, 30},
		"its original is partly gone":  {[]span{{61, 90}, {1, 90}}, 30},
		"what paid for it is all gone": {[]span{{1, 90}, {1, 90}, {91, 95}}, 5},
	} {
		l := sharedLog{cfg: Config{Cluster: &topology.Cluster{Shards: 1}}, shards: []shardData{{log: group.NewLog(0, nil, nil)}}}
		for _, s := range c.spans {
			for index := s.first; index <= s.last; index++ {
				h := group.Header{Point: group.Point{Term: 1, Index: index}, PrevTerm: 1}
				if err := l.replay(wire.Append(nil, &h), wal.Location{Segment: 1, Length: entryBytes}); err != nil {
					t.Fatal(err)
				}
			}
		}
		if l.credit != c.want*entryBytes {
			t.Errorf("%s: the credit is %d bytes, and not %d", name, l.credit, c.want*entryBytes)
		}
	}
}
