package bench

import (
	"unsafe"

	"github.com/homestead-db/homestead/internal/sys/hugepage"
)

// slabBytes is several huge pages, since only whole ones within a slab count.
const slabBytes = 8 << 20

// A slab hands out values that are never freed, from huge pages where the system
// has them. A worker visits its users at random, so few of their small pages
// would be in the TLB.
type slab[T any] struct{ unused []T }

func (s *slab[T]) next() *T {
	if len(s.unused) == 0 {
		s.unused = hugepage.Make[T](slabBytes / int(unsafe.Sizeof(s.unused[0])))
	}
	value := &s.unused[0]
	s.unused = s.unused[1:]
	return value
}
