package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// One partition may have more keys than fit in memory. Its log comes after its copy, and may change any of
// them. So its keys' writes are sorted by key in scratch files, and then settled a part at a time.

// partBytes is a variable for tests to shrink.
var partBytes = 8 << 20

// ErrTooLarge says that a partition is beyond its moment's MostHeldBytes.
var ErrTooLarge = errors.New("a user's large collections and ONCE ids would take too much memory")

// A scratch holds runs in a temporary folder. It seals them under a key that is never stored, so a crash leaves nothing readable.
type scratch struct {
	parent, dir string
	objects     *objects
}

// spill moves a sorter's items into a further run of a merge.
func (s *scratch) spill(ctx context.Context, from *sorter, to *merge) (err error) {
	if s.objects == nil {
		if s.dir, err = os.MkdirTemp(s.parent, "homestead-sort-"); err != nil {
			return err
		}
		s.objects = &objects{bucket: bucket.Folder(s.dir), key: []byte(rand.Text())}
	}
	run, err := from.write(ctx, s.objects, fmt.Sprint(len(to.readers)))
	to.addLog(s.objects, run)
	return err
}

func (s *scratch) remove() error {
	if s.objects == nil {
		return nil
	}
	return os.RemoveAll(s.dir)
}

// A large is what has been gathered of a partition that is read in parts.
type large struct {
	scratch
	sorter sorter
	keys   merge
	// rest has every write but those of keys. The members of spread values are taken from it, by their ids, once it is settled.
	rest          []byte
	members       map[uint64][]byte
	mostRestBytes int // or zero
}

func (l *large) add(ctx context.Context, effects []byte) error {
	for w, alone := range store.Apart(effects) {
		if _, isKey := layout.UserKey(w.Space, w.Key); !isKey {
			if l.rest = append(l.rest, alone...); l.mostRestBytes > 0 && len(l.rest) > l.mostRestBytes {
				return ErrTooLarge
			}
		} else if l.sorter.add(w.Key, alone); l.sorter.full() {
			if err := l.spill(ctx, &l.sorter, &l.keys); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeMembers returns the other writes of some settled effects.
func (l *large) takeMembers(effects []byte) (others []byte) {
	l.members = map[uint64][]byte{}
	for w, alone := range store.Apart(effects) {
		if _, id := layout.Owner(w.Slot, w.Space, w.Key); id != 0 {
			l.members[id] = append(l.members[id], alone...)
		} else {
			others = append(others, alone...)
		}
	}
	return others
}

// eachPart visits the keys, some at a time and with their members.
func (l *large) eachPart(ctx context.Context, settle func([]byte) ([]byte, error), visit func(effects []byte) error) error {
	var part, last []byte
	end := func() error {
		effects, err := settle(part)
		if part = nil; err != nil {
			return err
		}
		for w := range store.Writes(effects) {
			for _, id := range layout.SpreadIDs(w.Space, w.Key, w.Value) {
				effects = append(effects, l.members[id]...)
			}
		}
		return visit(effects)
	}
	l.keys.addSorted(&l.sorter)
	l.sorter = sorter{}
	if err := l.keys.each(ctx, func(i *item, _ bool) (err error) {
		if len(part) >= partBytes && !bytes.Equal(i.name, last) {
			err = end()
		}
		part, last = append(part, i.effects...), i.name
		return err
	}); err != nil {
		return err
	}
	return end()
}
