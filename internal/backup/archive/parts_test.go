package archive

import (
	"maps"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// readInParts returns what a restore would load, and the size of the largest part.
func (s *shard) readInParts(date stream.Date, inParts bool) (c content, erased, largest int) {
	m := must(s.archive.At(s.Context(), date, nil))
	c, m.InParts, m.Scratch = content{}, inParts, s.TempDir()
	take := func(effects []byte) error {
		for _, w := range restores.Loadable(effects, nil, 0).Writes {
			c.add(store.AppendPut(nil, w))
		}
		largest = max(largest, len(effects))
		return nil
	}
	s.check(m.Each(s.Context(), 0, func(p *Partition) error {
		if s.check(take(p.Effects)); p.Erased {
			erased++
		}
		if p.Parts == nil {
			return nil
		}
		return p.Parts(take)
	}))
	if left := must(os.ReadDir(m.Scratch)); len(left) > 0 {
		s.Errorf("the reading has left %v", left)
	}
	return c, erased, largest
}

func TestALargePartitionIsTheSameInParts(t *testing.T) {
	before := partBytes
	partBytes = 4 << 10
	t.Cleanup(func() { partBytes = before })
	s, random := newShard(t, nil), rand.New(rand.NewPCG(1, 2))
	for i := range 2000 {
		s.write(0, "", "SET", "{u1}"+string(rune('A'+i)), make([]byte, 100))
	}
	s.churn(random, 6000)
	g := s.copy()
	dates := []stream.Date{s.date}
	s.churn(random, 3000)
	s.write(0, "", "HS.ERASE", "{u2}")
	s.churn(random, 1000)
	s.flush(g)
	for _, date := range append(dates, s.date) {
		want, wantErased, whole := s.readInParts(date, false)
		if got, erased, largest := s.readInParts(date, true); !maps.Equal(got, want) || erased != wantErased || largest > whole/4 {
			t.Errorf("as of %d, parts of up to %d bytes have %d records and %d erasures; whole, those are %d, %d and %d", date, largest, len(got), erased, whole, len(want), wantErased)
		}
	}
}
