package activity

import (
	"math"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
)

const (
	// CallsPerSample is how many calls each sample stands for.
	CallsPerSample = 128
	keptSamples    = 4096
	// nameBytes of a partition's name are kept.
	nameBytes = 52
	// Rates are of the last ratePeriod, and frequencies of the last frequencyPeriod, as far as the samples reach back.
	ratePeriod, frequencyPeriod = 3 * time.Second, 10 * time.Minute
)

// Samples are the latest few thousand of a random choice of calls. All the work of adding them up is the reader's.
type Samples struct {
	mu   sync.Mutex
	next uint64
	keys [keptSamples]uint32 // hashes, apart so that they are quick to search
	ring [keptSamples]sample
}

type sample struct {
	at     time.Duration
	slot   topology.Slot
	write  bool
	length uint8
	name   [nameBytes]byte
}

// Add notes a call on a key. All times are of one monotonic clock.
func (s *Samples) Add(now time.Duration, key []byte, slot topology.Slot, write bool) {
	one, hash := sample{at: now, slot: slot, write: write}, uint32(engine.KeyHash(key))
	one.length = uint8(copy(one.name[:], partition.Of(key)))
	if s.mu.TryLock() { // no request waits for a reader
		s.keys[s.next%keptSamples], s.ring[s.next%keptSamples] = hash, one
		s.next++
		s.mu.Unlock()
	}
}

// Frequency rates how much a key has lately been used, from 0 to 255. It goes by the square root of its calls.
func (s *Samples) Frequency(now time.Duration, key []byte) int {
	hash, found := uint32(engine.KeyHash(key)), 0.0
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, other := range s.keys[:min(s.next, keptSamples)] {
		if other == hash && now-s.ring[i].at < frequencyPeriod {
			found++
		}
	}
	return int(math.Ceil(255 * math.Sqrt(found/keptSamples)))
}

// A Rate is in calls a second.
type Rate struct {
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
}

// Plus returns the sum of two rates.
func (r Rate) Plus(other Rate) Rate { return Rate{r.Reads + other.Reads, r.Writes + other.Writes} }

// Total is reads and writes together.
func (r Rate) Total() float64 { return r.Reads + r.Writes }

// Recent visits the samples of the last few seconds, each with the rate that it stands for.
func (s *Samples) Recent(now time.Duration, visit func(name string, slot topology.Slot, rate Rate)) {
	ring := make([]sample, keptSamples)
	s.mu.Lock()
	next := s.next
	ring = ring[:copy(ring, s.ring[:min(next, keptSamples)])]
	s.mu.Unlock()
	period := ratePeriod
	if next >= keptSamples {
		period = min(period, max(now-ring[next%keptSamples].at, time.Millisecond))
	}
	each := CallsPerSample / period.Seconds()
	for _, one := range ring {
		if now-one.at > period {
			continue
		}
		rate := Rate{Reads: each}
		if one.write {
			rate = Rate{Writes: each}
		}
		visit(string(one.name[:one.length]), one.slot, rate)
	}
}
