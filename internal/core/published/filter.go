package published

import (
	"iter"
	"math/bits"
)

// A Filter is a Bloom filter of the partitions whose messages a reader wants, by their partition.Hash. It comes with
// each request, so no leader has to remember it. An empty one passes all.
type Filter []byte

// maxFiltered partitions take 4 KiB. A larger filter would cost more to send than the messages that it saves.
const maxFiltered = 2048

// NewFilter returns one for so many partitions. It passes at most about one in 70 of the others.
func NewFilter(count int, partitions iter.Seq[uint64]) Filter {
	if count > maxFiltered {
		return nil
	}
	f := make(Filter, 2*max(count, 8))
	for hash := range partitions {
		for _, bit := range f.bitsOf(hash) {
			f[bit/8] |= 1 << (bit % 8)
		}
	}
	return f
}

// Passes reports whether a partition's messages do.
func (f Filter) Passes(hash uint64) bool {
	if len(f) == 0 {
		return true
	}
	b := f.bitsOf(hash)
	return f[b[0]/8]>>(b[0]%8)&(f[b[1]/8]>>(b[1]%8))&1 != 0
}

func (f Filter) bitsOf(hash uint64) [2]uint64 {
	first, _ := bits.Mul64(hash, 8*uint64(len(f)))
	second, _ := bits.Mul64(hash<<32, 8*uint64(len(f)))
	return [2]uint64{first, second}
}
