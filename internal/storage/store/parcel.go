package store

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// This is a trial. One member builds a checkpoint's files, and the others check and keep them. It takes for
// granted what a product would have to arrange: that all members freeze at the same entry, and have
// had the same files from the start. It has one bank, no erasure, no collection and no drops.

// A Parcel is what the builder would send.
type Parcel struct {
	Table []byte
	// Entries are records. One of History has its summary and its stored entry for a value.
	Entries []byte
}

// WriteParcel is Write, and also returns the files' new content.
func (cp *Checkpoint) WriteParcel() (*Parcel, error) {
	v := cp.banks[0].shard.volume
	v.parcel = new(Parcel)
	defer func() { v.parcel = nil }()
	return v.parcel, cp.Write()
}

func (p *Parcel) add(op operation, space Space, entryKey []byte, of summary, value []byte) {
	if p != nil {
		p.Entries = binary.LittleEndian.AppendUint32(append(p.Entries, of.Head), of.Hash)
		p.Entries = appendRecord(p.Entries, op, space, entryKey, value)
	}
}

// Adopt is Write for a member that has been sent the files.
func (cp *Checkpoint) Adopt(p *Parcel) error {
	f := &cp.banks[0]
	sh := f.shard
	sh.writing.Lock()
	defer sh.writing.Unlock()
	if sh.onDisk.Load() == nil {
		if err := sh.create(); err != nil {
			return err
		}
	}
	next := &sh.saved.banks[0]
	files := sh.history.NewWriter(sh.files.Load().Find(next.tail), sh.fileBytes(next), sh.store.pace)
	defer files.Close()
	f.outcomes = sh.outcomes.Load().Update(false, sh.date.Load(), sh.store.pace)
	defer f.closeOutcomes()
	slots := map[*slot]*frozenSlot{}
	for i := range f.slots {
		slots[f.slots[i].slot] = &f.slots[i]
	}
	var err error
	for rest := p.Entries; len(rest) > 0 && err == nil; {
		of, r := summary{Head: rest[0], Hash: binary.LittleEndian.Uint32(rest[1:])}, firstRecord(rest[5:])
		if rest = rest[5+len(r):]; r.space() == Outcomes {
			err = f.outcomes.Add(r.key(), r.value())
			continue
		}
		placed, s := placement{key: r.key()[slotKeyBytes:], of: of, deleted: r.operation() != opPut}, slots[sh.slot(slotOfKey(r.key()))]
		if !placed.deleted {
			placed.at, err = files.AddStored(r.value())
		}
		s.placed = append(s.placed, placed)
	}
	grown, unwritten := files.Finish()
	outcomes, unsynced := f.outcomes.Sync()
	if err = errors.Join(err, unwritten, unsynced, sh.index().(*pebbleBase).adopt(p.Table)); err != nil {
		return err
	}
	if next.outcomes = outcomes; len(grown) > 0 {
		next.tail = grown[len(grown)-1].Number
	}
	sh.addFiles(grown)
	next.record(grown)
	f.retire()
	sh.freezing.Store(false)
	return nil
}

func (p *pebbleBase) adopt(table []byte) error {
	s := p.engine.store
	reader, err := sstable.NewMemReader(table, p.reading)
	if err != nil {
		return err
	} else if err = errors.Join(reader.ValidateBlockChecksums(), reader.Close()); err != nil {
		return err
	}
	file, err := (&tableFS{s.fs, s.pace, s.gauge}).Create(p.staged, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(table)
	return errors.Join(err, file.Sync(), file.Close(), p.db.Ingest(context.Background(), []string{p.staged}))
}

// A teeFile copies what is written to the parcel.
type teeFile struct {
	vfs.File
	parcel *Parcel
}

func (f teeFile) Write(p []byte) (int, error) {
	f.parcel.Table = append(f.parcel.Table, p...)
	return f.File.Write(p)
}

func (s *Store) tee(dir string, file vfs.File) vfs.File {
	for _, v := range s.opened() {
		if v.dir == dir && v.parcel != nil {
			return teeFile{file, v.parcel}
		}
	}
	return file
}
