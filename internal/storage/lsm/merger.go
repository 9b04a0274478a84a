package lsm

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/history"
)

// patchMerger has Pebble apply overlays' deltas, as it reads or merges its tables. It has the name of the default,
// which earlier releases never used but wrote into every table.
var patchMerger = &pebble.Merger{
	Name: pebble.DefaultMerger.Name,
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		return &operands{bytes.Clone(value)}, nil
	},
}

// operands are deltas, oldest first, perhaps after a whole value.
type operands [][]byte

func (o *operands) MergeNewer(value []byte) error {
	*o = append(*o, bytes.Clone(value))
	return nil
}

func (o *operands) MergeOlder(value []byte) error {
	*o = slices.Insert(*o, 0, bytes.Clone(value))
	return nil
}

// Finish does not fail for a misfit, which would stop Pebble's merges. Nor does it note one: the
// value may be gone because a range deletion that is yet to be merged covers the deltas too.
func (o operands) Finish(includesBase bool) (value []byte, _ io.Closer, err error) {
	baseless := includesBase && len(o) == 1 // the one operand is a delta, of no value
	if includesBase && !baseless {
		value, o = o[0], o[1:]
	}
	var all delta.Delta
	for _, operand := range o {
		d, _, ok := delta.Cut(operand)
		if !ok {
			return nil, nil, fmt.Errorf("%w: %w", history.ErrDamaged, delta.ErrMismatch)
		}
		all = delta.Compose(make([]byte, 0, len(all)+len(d)), all, d)
	}
	if baseless {
		return delta.Marker(all), nil, nil
	} else if includesBase {
		return delta.ResolveOrMark(value, all), nil, nil
	}
	return all, nil, nil
}
