package buckettest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	objects "github.com/homestead-db/homestead/internal/storage/bucket"
)

// A Memory is a bucket in memory. The zero value is empty.
type Memory struct {
	// Down fails every request.
	Down atomic.Bool

	mu  sync.Mutex
	all map[string][]byte
}

func (m *Memory) do(work func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.Down.Load() {
		return errors.New("the bucket is down")
	} else if m.all == nil {
		m.all = map[string][]byte{}
	}
	return work()
}

// Edit lets a test look at the objects, or change them.
func (m *Memory) Edit(edit func(all map[string][]byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit(m.all)
}

// Put implements Bucket.
func (m *Memory) Put(_ context.Context, name string, data []byte) error {
	return m.do(func() error {
		m.all[name] = bytes.Clone(data)
		return nil
	})
}

// PutFrom implements Bucket.
func (m *Memory) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return m.Put(ctx, name, data)
}

// Get implements Bucket.
func (m *Memory) Get(_ context.Context, name string) (data []byte, err error) {
	err = m.do(func() error {
		stored, found := m.all[name]
		if data = bytes.Clone(stored); !found {
			return objects.ErrNotFound
		}
		return nil
	})
	return data, err
}

// GetRange implements Bucket.
func (m *Memory) GetRange(ctx context.Context, name string, offset, count int64) ([]byte, error) {
	data, err := m.Get(ctx, name)
	if err != nil {
		return nil, err
	} else if offset+count > int64(len(data)) {
		return nil, io.ErrUnexpectedEOF
	}
	return data[offset : offset+count], nil
}

// List implements Bucket.
func (m *Memory) List(_ context.Context, folder, after string) (listed []objects.Object, err error) {
	err = m.do(func() error {
		for _, name := range slices.Sorted(maps.Keys(m.all)) {
			rest, within := strings.CutPrefix(name, folder)
			o := objects.Object{Name: rest, Bytes: int64(len(m.all[name]))}
			if slash := strings.IndexByte(rest, '/'); slash >= 0 {
				o = objects.Object{Name: rest[:slash+1]}
			}
			if within && o.Name > after {
				listed = append(listed, o)
			}
		}
		return nil
	})
	return slices.Compact(listed), err
}

// Delete implements Bucket.
func (m *Memory) Delete(_ context.Context, name string) error {
	return m.do(func() error {
		delete(m.all, name)
		return nil
	})
}
