package bucket

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"
)

// patience is how long a call may go without moving any data. So a large object crosses a slow link, and a silent bucket fails.
const patience = 30 * time.Second

// A watched bucket gives up on a call that has stalled. It does not wait for that to
// return, as nothing interrupts a call to a file system whose server is away.
type watched struct {
	inner   Bucket
	address string
	marker  marker
}

type progressKey struct{}

// progressed gives the call that has a context more time.
func progressed(ctx context.Context) {
	if timer, ok := ctx.Value(progressKey{}).(*time.Timer); ok {
		timer.Reset(patience)
	}
}

// A progressReader takes each read for progress.
type progressReader struct {
	ctx context.Context
	io.Reader
}

func (r progressReader) Read(p []byte) (int, error) {
	defer progressed(r.ctx)
	return r.Reader.Read(p)
}

// A progressReaderAt does so too, and lets go of its source once the call has ended.
type progressReaderAt struct {
	ctx context.Context
	io.ReaderAt
}

func (r progressReaderAt) ReadAt(p []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	defer progressed(r.ctx)
	return r.ReaderAt.ReadAt(p, offset)
}

// watch waits for a call that has been cancelled, unless it stalls. So whoever cancels a write can then clean up after it.
func watch[T any](ctx context.Context, w watched, name string, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer, done := time.NewTimer(patience), make(chan struct{})
	defer timer.Stop()
	var result T
	var err error
	go func() {
		defer close(done)
		if err = w.marker.check(); err == nil {
			result, err = call(context.WithValue(ctx, progressKey{}, timer))
			err = cmp.Or(w.marker.check(), err)
		}
	}()
	select {
	case <-done:
		return result, err
	case <-timer.C:
		return *new(T), fmt.Errorf("%s has been silent about %q for %v: %w", w.address, name, patience, context.DeadlineExceeded)
	}
}

func (w watched) Put(ctx context.Context, name string, data []byte) error {
	return w.PutFrom(ctx, name, contentOf(data))
}

func (w watched) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	_, err := watch(ctx, w, name, func(ctx context.Context) (any, error) {
		return nil, w.inner.PutFrom(ctx, name, io.NewSectionReader(progressReaderAt{ctx, content}, 0, content.Size()))
	})
	return err
}

func (w watched) Get(ctx context.Context, name string) ([]byte, error) {
	if name == filepath.Base(string(w.marker)) {
		w.marker = "" // its absence is the answer
	}
	return watch(ctx, w, name, func(ctx context.Context) ([]byte, error) { return w.inner.Get(ctx, name) })
}

func (w watched) GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	return watch(ctx, w, name, func(ctx context.Context) ([]byte, error) { return w.inner.GetRange(ctx, name, offset, bytes) })
}

func (w watched) List(ctx context.Context, folder, after string) ([]Object, error) {
	return watch(ctx, w, folder, func(ctx context.Context) ([]Object, error) { return w.inner.List(ctx, folder, after) })
}

func (w watched) Delete(ctx context.Context, name string) error {
	_, err := watch(ctx, w, name, func(ctx context.Context) (any, error) { return nil, w.inner.Delete(ctx, name) })
	return err
}
