package engine

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file loads and saves the numbered pages of a spread value. Writes wait
// for the command's end, so a page that changes many times is logged once, and
// one that ends as it began is not logged at all. A member that moves inside a
// tree thus costs only the pages below the point where its two paths part.

// A draft is a page that the current command has edited. It is deleted if it
// ends up empty.
type draft struct{ stored, edited layout.Page }

func (o *Object) page(number uint64) layout.Page {
	if d, ok := o.drafts[number]; ok {
		return d.edited
	}
	p, ok := o.Tx.loadMember(o.pageKey(number))
	if !ok {
		o.Tx.Refuse(ErrDamaged)
	} else if o.Fed {
		return o.decompressed(number, p)
	}
	return p
}

// editablePage returns a page that may be changed in place. setPage must follow.
func (o *Object) editablePage(number uint64) layout.Page {
	if d, ok := o.drafts[number]; ok {
		return d.edited
	}
	const roomBytes = 64
	stored := o.page(number)
	edited := append(make(layout.Page, 0, len(stored)+roomBytes), stored...)
	o.setDraft(number, draft{stored, edited})
	return edited
}

func (o *Object) setPage(number uint64, p layout.Page) {
	o.setDraft(number, draft{o.drafts[number].stored, p})
}

func (o *Object) setDraft(number uint64, d draft) {
	if o.drafts == nil {
		o.drafts = map[uint64]draft{}
	}
	o.drafts[number] = d
}

func (o *Object) savePages() {
	if o.drafts == nil {
		return
	}
	numbers := slices.AppendSeq(make([]uint64, 0, 16), maps.Keys(o.drafts))
	slices.Sort(numbers)
	for _, number := range numbers {
		switch d := o.drafts[number]; {
		case len(d.edited) == 0:
			o.Tx.Delete(store.Members, o.pageKey(number))
		case bytes.Equal(d.edited, d.stored):
		case o.Fed && len(d.edited) > 2*LeafBytes:
			o.Tx.Put(store.Members, o.pageKey(number), o.Tx.compressed(d.edited))
		default:
			o.Tx.Put(store.Members, o.pageKey(number), d.edited)
		}
	}
}

// pageKey is valid until the next use of KeyBuffer.
func (o *Object) pageKey(number uint64) []byte {
	o.Tx.KeyBuffer = binary.AppendUvarint(append(layout.AppendID(o.Tx.KeyBuffer[:0], o.ID), layout.PageTag), number)
	return o.Tx.KeyBuffer
}

// compressed returns a feed's leaf as it is stored: a zero, which no row begins with, and then an S2 block. Its
// entries repeat each other, and twelve replicas handle each byte. It is valid until the next use of ValueBuffer.
func (tx *Tx) compressed(p layout.Page) []byte {
	tx.ValueBuffer = slices.Grow(append(tx.ValueBuffer[:0], 0), s2.MaxEncodedLen(len(p)))
	return append(tx.ValueBuffer, s2.Encode(tx.ValueBuffer[1:cap(tx.ValueBuffer)], p)...)
}

func (o *Object) decompressed(number uint64, stored layout.Page) layout.Page {
	if len(stored) == 0 || stored[0] != 0 {
		return stored
	} else if p, found := o.plainPages[number]; found {
		return p
	} else if o.plainPages == nil {
		o.plainPages = map[uint64]layout.Page{}
	}
	p, err := s2.Decode(nil, stored[1:])
	if o.Tx.Touch(p); err != nil {
		o.Tx.Refuse(ErrDamaged)
	}
	o.plainPages[number] = p
	return p
}
