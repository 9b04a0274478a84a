package marks

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// Inherit takes over the marks that the node left if it last ran in another folder, as they show what this one lacks.
// They vouch for nothing. A cluster that was started from a backup beside its source has the same identities, so a
// node is also known by its address. Only its last table has that. Inherit must precede any Load.
func (t *Table) Inherit(folder, identity, address string) error {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return err
	}
	sum := xxhash.Sum64String(address) | 1
	for path, other := range tables() {
		if other == folder || path != pathFor(other, identity) {
			continue
		}
		switch err := t.inheritFrom(path, sum); {
		case errors.Is(err, syscall.EWOULDBLOCK): // the node is still running there
			return nil
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	binary.NativeEndian.PutUint64(t.address, sum)
	return nil
}

func (t *Table) inheritFrom(path string, address uint64) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) <= headerBytes+wordBytes || (len(content)-headerBytes-wordBytes)%slotBytes != 0 || binary.NativeEndian.Uint64(content[addressOffset:]) != address {
		return err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	file, err := lock(path, info)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // shared memory has nothing to flush
	last := Table{slots: content[headerBytes+wordBytes:]}
	if _, err := file.ReadAt(content, 0); err != nil { // now that it cannot change
		return err
	}
	for shard := range topology.Shard(min(len(t.slots), len(last.slots)) / slotBytes) {
		// A broken mark shows nothing, and may be that of a folder which only stood in for this one.
		if _, mark := last.slot(shard); binary.NativeEndian.Uint64(mark) != uint64(provenance.Broken) {
			last.demote(shard)
			copy(t.slots[int(shard)*slotBytes:][:slotBytes], last.slots[int(shard)*slotBytes:])
		}
	}
	_, err = file.WriteAt(make([]byte, wordBytes), addressOffset)
	return err
}
