package admission

import (
	"hash/maphash"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// The calls of one slot in sampledSlots are looked at.
	sampledSlots = 32
	// rememberedRefusals of those are some seconds' worth.
	rememberedRefusals = 1 << 14
)

var printSeed = maphash.MakeSeed()

// Fingerprint returns an Applicant's, given its commands' words.
func Fingerprint(slot topology.Slot, commands [][][]byte) (sum uint64) {
	if slot%sampledSlots != 0 {
		return 0
	}
	for _, words := range commands {
		for _, word := range words {
			sum = 31*sum + maphash.Bytes(printSeed, word)
		}
	}
	return sum
}

// retries recognizes calls that have lately been refused. They may be most of what is offered, and say nothing of the load.
type retries struct{ refused []uint32 }

// note reports whether a call is one, and remembers whether it has been refused this time.
func (r *retries) note(fingerprint uint64, refused bool) (again bool) {
	if r.refused == nil && !refused {
		return false
	} else if r.refused == nil {
		r.refused = make([]uint32, rememberedRefusals)
	}
	place, tag := &r.refused[fingerprint%rememberedRefusals], uint32(fingerprint>>32)
	if again = *place == tag; refused {
		*place = tag
	} else if again {
		*place = 0
	}
	return again
}
