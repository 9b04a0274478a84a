package history

import (
	"slices"
	"unsafe"
)

// An Entry has been read in order to be copied. It keeps its compressed form, which spares a writer most of its work.
type Entry struct {
	At  Pointer
	Key []byte
	// Value is nil in a Batch if the entry is compressed. Only there is Of set.
	Value []byte
	Of    Summary

	codec  *codec
	how    method
	stored []byte
}

// A Batch keeps copies of entries, in memory that it reuses. The zero value is empty.
type Batch struct {
	Entries []Entry

	memory, raw []byte
	keptBytes   int
	decoder     Decoder
}

// Add copies an entry.
func (b *Batch) Add(e Entry) {
	if e.codec == nil || e.Value != nil {
		e.Of = Summarize(e.Value)
	}
	if e.Key = b.keep(e.Key); e.codec == nil {
		e.Value = b.keep(e.Value)
	} else {
		e.Value, e.stored = nil, b.keep(e.stored)
	}
	b.Entries = append(b.Entries, e)
}

func (b *Batch) keep(part []byte) []byte {
	if len(part) > cap(b.memory)-len(b.memory) { // the earlier parts stay where they are
		b.memory = make([]byte, 0, max(2*cap(b.memory), len(part)))
	}
	b.memory, b.keptBytes = append(b.memory, part...), b.keptBytes+len(part)
	return b.memory[len(b.memory)-len(part):]
}

// Read adds the entry at a pointer.
func (b *Batch) Read(f *File, at Pointer) (err error) {
	if b.raw, err = f.readAt(slices.Grow(b.raw[:0], int(at.Length))[:at.Length], at.Offset()); err != nil {
		return err
	}
	e, err := b.decoder.entry(f, at, b.raw)
	if err == nil {
		b.Add(e)
	}
	return err
}

// Bytes returns the size of the copies.
func (b *Batch) Bytes() int { return b.keptBytes + len(b.Entries)*int(unsafe.Sizeof(Entry{})) }

// Reset ends them.
func (b *Batch) Reset() { b.Entries, b.memory, b.keptBytes = b.Entries[:0], b.memory[:0], 0 }
