package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Pebble takes damage near the end of its manifest for a torn write, and opens
// an older state without a word. So each shard has a small file that counts its
// durable checkpoints. It is not synced: a crash can make it lag or garble it,
// which only weakens the check, but it is never ahead.
const (
	witnessDir   = "witness"
	witnessBytes = 16 // the count, and its complement
)

func (p *pebbleBase) witnessPath(shard topology.Slot) string {
	return p.fs.PathJoin(p.witnesses, strconv.Itoa(int(shard)))
}

func (p *pebbleBase) witness(shard topology.Slot, checkpoints uint64) error {
	file, err := p.fs.OpenReadWrite(p.witnessPath(shard), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, checkpoints), ^checkpoints), 0)
	return errors.Join(err, file.Close())
}

func (p *pebbleBase) witnessed(shard topology.Slot) (checkpoints uint64, err error) {
	file, err := p.fs.Open(p.witnessPath(shard))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	data, err := io.ReadAll(io.LimitReader(file, witnessBytes))
	if len(data) == witnessBytes && binary.BigEndian.Uint64(data) == ^binary.BigEndian.Uint64(data[8:]) {
		checkpoints = binary.BigEndian.Uint64(data)
	}
	return checkpoints, errors.Join(err, file.Close())
}
