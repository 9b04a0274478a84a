package offload

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/storage/history"
)

const (
	// A long read is made of ranges of this size, side by side.
	rangeBytes = 4 << 20
	// A shorter read than sweepBytes is for a request, which is worth only so long a wait.
	sweepBytes     = 1 << 20
	requestTimeout = 2 * time.Second
	// The others belong to work that would have to begin again.
	sweepTimeout = time.Minute
)

// An object is a file in the bucket. It implements history.Remote.
type object struct {
	*stub
	tier    *Tier
	missing atomic.Bool
}

// Open implements history.RemoteOpener.
func (t *Tier) Open(stubPath string, e history.Extent) (history.Remote, error) {
	s, err := openStub(t.fs, stubPath)
	if err != nil {
		return nil, err
	} else if s.Salt != e.Salt || s.FileBytes != e.Bytes {
		return nil, errors.Join(errBadStub, s.file.Close())
	}
	t.use(s.Object, 1)
	return &object{stub: s, tier: t}, nil
}

func (o *object) Close() {
	history.CloseReader(o.file)
	o.tier.use(o.Object, -1)
}

func (o *object) ReadAt(buf []byte, offset int64) (int, error) {
	wanted, timeout := buf[:max(0, min(int64(len(buf)), o.FileBytes-offset))], sweepTimeout
	if o.missing.Load() {
		return 0, os.ErrNotExist
	} else if len(buf) < sweepBytes {
		timeout = requestTimeout
	}
	var ranges errgroup.Group
	parts := slices.Collect(slices.Chunk(wanted, rangeBytes))
	filled := make([]int, len(parts))
	for i, part := range parts {
		ranges.Go(func() (err error) {
			get := func(offset, bytes int64) ([]byte, error) { return o.get(offset, bytes, timeout) }
			filled[i], err = o.key.decrypt(part, offset+int64(i)*rangeBytes, o.FileBytes, get)
			return err
		})
	}
	switch err := ranges.Wait(); {
	case o.missing.Load():
		return 0, os.ErrNotExist
	case errors.Is(err, errChanged): // a sweep has a use for all that comes before the change
		n := 0
		for i := 0; n == i*rangeBytes && i < len(filled); i++ {
			n += filled[i]
		}
		return n, err
	case err != nil:
		return 0, err
	case len(wanted) < len(buf):
		return len(wanted), io.EOF
	}
	return len(wanted), nil
}

// get returns a range of the object, as it is stored.
func (o *object) get(offset, bytes int64, timeout time.Duration) (data []byte, _ error) {
	err := o.tier.request(timeout, func(ctx context.Context) (err error) {
		o.tier.reads.Add(1)
		if data, err = o.tier.Bucket.GetRange(ctx, o.tier.name(o.Object), offset, bytes); errors.Is(err, os.ErrNotExist) {
			o.missing.Store(true)
			return nil
		}
		return err
	})
	if o.missing.Load() {
		return nil, os.ErrNotExist
	}
	return data, err
}
