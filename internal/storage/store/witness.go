package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// Pebble takes damage near the end of its manifest for a torn write, and opens
// an older state without a word. So each volume has a small file that counts its
// durable commits. A crash can make it lag by the last, on which nothing
// has relied yet, and it is never ahead.
const (
	witnessFile  = "witness"
	witnessBytes = 16 // the count, and its complement
)

func (v *volume) witness() error {
	fs, count := v.store.fs, v.saved.count
	file, err := fs.OpenReadWrite(fs.PathJoin(v.dir, witnessFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, count), ^count), 0)
	if directio.Unreadable(err) { // a write reads the rest of its block
		err = fs.Remove(fs.PathJoin(v.dir, witnessFile))
	} else if err == nil {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// witnessed returns that count, or a lower one.
func (v *volume) witnessed() (count uint64, err error) {
	return readWitness(v.store.fs, v.store.fs.PathJoin(v.dir, witnessFile))
}

func readWitness(fs vfs.FS, path string) (count uint64, err error) {
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	data, err := io.ReadAll(io.LimitReader(file, witnessBytes))
	if directio.Unreadable(err) {
		err = nil
	} else if len(data) == witnessBytes && binary.BigEndian.Uint64(data) == ^binary.BigEndian.Uint64(data[8:]) {
		count = binary.BigEndian.Uint64(data)
	}
	return count, errors.Join(err, file.Close())
}

// Probe reads a block of the device, so that the gauge knows a disk that nobody else is reading.
func (s *Store) Probe() {
	for _, v := range s.opened() {
		if file, err := s.fs.Open(s.fs.PathJoin(v.dir, witnessFile)); err == nil {
			_, _ = directio.Uncached(file).ReadAt(make([]byte, witnessBytes), 0) // only its time counts
			_ = file.Close()
			return
		}
	}
}
