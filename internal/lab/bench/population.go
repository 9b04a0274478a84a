package bench

import (
	"math"
	"math/rand/v2"
	"sort"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// A user is the little that is kept about everyone, visited or not.
type user struct {
	account *account // nil until the first visit
	id      uint32
	slot    topology.Slot
	home    uint8
	kind    userKind
}

type userKind uint8

const (
	usualUser userKind = iota
	hotUser
	newUser // made during the run; the id is then unique only within a worker
)

// A crowd is one worker's share of the users.
type crowd struct {
	slots topology.SlotRange
	users []user // busiest first
	hot   int    // the users before this are the hot ones
	quiet int    // the users from this on may travel
	// popularity is the running sum of the Zipf weights of users[hot:].
	popularity []float64

	// The crowd's fraction of all visits by hot users, by the Zipf draw, on trips,
	// and by new users.
	hotShare, zipfShare, tripShare, newShare float64
}

// firstTravellerRank returns the number of users who are too busy to travel.
func firstTravellerRank(w *workload.Workload) int { return min(w.Users, w.HotUsers+w.Users/100) }

// divideUsers returns the crowds of this generator's workers. Every generator
// walks all users, from the seed alone, and keeps only its own. Parts, like
// workers, own ranges of slots, so each talks to few nodes of a large cluster.
func divideUsers(o *Options, workers int) []*crowd {
	w, part := o.Workload, o.part()
	crowds := make([]*crowd, workers)
	layout, first := topology.Cluster{Shards: part.Count * workers}, part.Index*workers
	for i := range crowds {
		crowds[i] = &crowd{slots: layout.SlotsOf(topology.Shard(first + i)), newShare: o.partShare() / float64(workers)}
	}
	var (
		idOf        = shuffle(w.Users, w.Seed)
		onlyHome    = w.RegionIndex(part.Region)
		homes       = newChooser(w.RegionShare...)
		firstQuiet  = firstTravellerRank(w)
		totalWeight float64
		tag         []byte
	)
	for rank := range w.Users {
		var weight float64
		u := user{id: idOf(rank), kind: hotUser}
		if rank >= w.HotUsers {
			weight = math.Pow(float64(rank-w.HotUsers+1), -w.Zipf)
			totalWeight += weight
			u.kind = usualUser
		}
		hash := ledger.Mix(ledger.Mix(w.Seed) + uint64(u.id))
		u.home = uint8(homes.choose(float64(hash>>32) / (1 << 32)))
		if onlyHome >= 0 && int(u.home) != onlyHome {
			continue
		}
		tag = o.appendTag(tag[:0], &u)
		u.slot = partition.Slot(tag)
		worker := int(layout.ShardOf(u.slot)) - first
		if worker < 0 || worker >= workers {
			continue
		}
		c := crowds[worker]
		c.users = append(c.users, u)
		if rank < firstQuiet {
			c.quiet++
		}
		if rank < w.HotUsers {
			c.hot++
		} else {
			c.zipfShare += weight
			c.popularity = append(c.popularity, c.zipfShare)
		}
	}
	for _, c := range crowds {
		c.hotShare = float64(c.hot) / float64(max(w.HotUsers, 1))
		c.zipfShare /= max(totalWeight, 1)
		c.tripShare = float64(len(c.users)-c.quiet) / float64(max(w.Users-firstQuiet, 1))
	}
	return crowds
}

// shuffle returns a permutation of the numbers below n that takes no memory.
func shuffle(n int, seed uint64) func(int) uint32 {
	// A prime above any n is coprime with it.
	const stride = 2_654_435_761
	offset := ledger.Mix(seed) % uint64(n)
	return func(i int) uint32 { return uint32((uint64(i)*stride + offset) % uint64(n)) }
}

// appendTag appends a preloaded user's hash tag.
func (o *Options) appendTag(b []byte, u *user) []byte {
	if !o.Untagged {
		b = append(append(b, o.Workload.Regions[u.home]...), '/')
	}
	return strconv.AppendUint(append(b, 'u'), uint64(u.id), 10)
}

func (c *crowd) drawHot(random *rand.Rand) *user { return &c.users[random.IntN(c.hot)] }

func (c *crowd) drawZipf(random *rand.Rand) *user {
	return &c.users[c.hot+sort.SearchFloat64s(c.popularity, random.Float64()*c.popularity[len(c.popularity)-1])]
}

func (c *crowd) drawQuiet(random *rand.Rand) *user {
	return &c.users[c.quiet+random.IntN(len(c.users)-c.quiet)]
}

// A chooser picks among alternatives by weight. It holds their running sum.
type chooser []float64

func newChooser(weights ...float64) chooser {
	c := make(chooser, len(weights))
	var sum float64
	for i, weight := range weights {
		sum += weight
		c[i] = sum
	}
	return c
}

func (c chooser) total() float64 { return c[len(c)-1] }

// choose maps a draw from [0, 1) to the index of an alternative.
func (c chooser) choose(draw float64) int {
	i := 0
	for target := draw * c.total(); i < len(c)-1 && target >= c[i]; {
		i++
	}
	return i
}
