package command

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file loads and saves the numbered pages of a spread value. Writes wait
// for the command's end, so a page that changes many times is logged once, and
// one that ends as it began is not logged at all. A member that moves inside a
// tree thus costs only the pages below the point where its two paths part.

// A draft is a page that the current command has edited. It is deleted if it
// ends up empty.
type draft struct{ stored, edited page }

func (o *object) page(number uint64) page {
	if d, ok := o.drafts[number]; ok {
		return d.edited
	}
	p, ok := o.r.loadMember(o.pageKey(number))
	if !ok {
		o.r.refuse(errDamaged)
	} else if o.fed {
		return o.decompressed(number, p)
	}
	return p
}

// editablePage returns a page that may be changed in place. setPage must follow.
func (o *object) editablePage(number uint64) page {
	if d, ok := o.drafts[number]; ok {
		return d.edited
	}
	const roomBytes = 64
	stored := o.page(number)
	edited := append(make(page, 0, len(stored)+roomBytes), stored...)
	o.setDraft(number, draft{stored, edited})
	return edited
}

func (o *object) setPage(number uint64, p page) {
	o.setDraft(number, draft{o.drafts[number].stored, p})
}

func (o *object) setDraft(number uint64, d draft) {
	if o.drafts == nil {
		o.drafts = map[uint64]draft{}
	}
	o.drafts[number] = d
}

func (o *object) savePages() {
	if o.drafts == nil {
		return
	}
	numbers := slices.AppendSeq(make([]uint64, 0, 16), maps.Keys(o.drafts))
	slices.Sort(numbers)
	for _, number := range numbers {
		switch d := o.drafts[number]; {
		case len(d.edited) == 0:
			o.r.delete(store.Members, o.pageKey(number))
		case bytes.Equal(d.edited, d.stored):
		case o.fed && len(d.edited) > 2*leafBytes:
			o.r.put(store.Members, o.pageKey(number), o.r.compressed(d.edited))
		default:
			o.r.put(store.Members, o.pageKey(number), d.edited)
		}
	}
}

// pageKey is valid until the next use of r.key.
func (o *object) pageKey(number uint64) []byte {
	o.r.key = binary.AppendUvarint(append(appendID(o.r.key[:0], o.id), pageTag), number)
	return o.r.key
}
