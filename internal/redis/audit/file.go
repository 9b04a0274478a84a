package audit

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

const (
	// roomBytes may wait for a disk that has stalled.
	roomBytes = 1 << 20
	syncTime  = time.Second
)

var errSlow = errors.New("its disk is too slow")

// A file takes lines in batches, each with one sync. It is opened anew for each, so a rename rotates it.
type file struct {
	path   string
	logger *slog.Logger
	lines  *slog.Logger // writes to text

	mu            sync.Mutex
	text          bytes.Buffer // of next
	next, current *batch       // nil if no line waits, or none is being written
	lost          int          // lines that it lacks, and has yet to tell of
	failing       bool
}

// A batch is some lines that are synced together.
type batch struct {
	records int
	ended   chan struct{}
	err     error
}

// noRoom is the batch of a line that was dropped.
var noRoom = func() *batch {
	b := &batch{ended: make(chan struct{}), err: errSlow}
	close(b.ended)
	return b
}()

func openFile(path string, logger *slog.Logger, attributes []any) (*file, error) {
	f := &file{path: path, logger: logger}
	f.lines = slog.New(slog.NewJSONHandler(&f.text, nil)).With(attributes...)
	return f, Try(path)
}

// Try makes the file if it is missing, and checks that it can be written.
func Try(path string) error {
	out, err := open(path)
	if err != nil {
		return err
	}
	return out.Close()
}

func open(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
}

func (f *file) append(attributes []any) *batch {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.text.Len() >= roomBytes {
		f.lost++
		return noRoom
	}
	if f.next == nil {
		if f.next = (&batch{ended: make(chan struct{})}); f.current == nil {
			go f.drain()
		}
	}
	if f.next.records += 1 + f.lost; f.lost > 0 {
		f.lines.Info(message, Record{Event: Lost}.attributes(f.lost)...)
		f.lost = 0
	}
	f.lines.Info(message, attributes...)
	return f.next
}

func (f *file) drain() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.current = f.next; f.current != nil; f.current = f.next {
		b, text := f.current, bytes.Clone(f.text.Bytes())
		f.next = nil
		f.text.Reset()
		f.mu.Unlock()
		b.err = f.write(text)
		f.mu.Lock()
		if b.err != nil {
			if f.lost += b.records; !f.failing {
				f.logger.Error("cannot write the audit file, so orders, exports and erasures are refused", "error", b.err)
			}
		}
		f.failing = b.err != nil
		close(b.ended)
	}
}

func (f *file) write(text []byte) (err error) {
	out, err := open(f.path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	size, err := out.Seek(0, io.SeekEnd)
	last := []byte{'\n'}
	if err == nil && size > 0 {
		_, err = out.ReadAt(last, size-1)
	} else if err == nil {
		err = atomicfile.SyncEntry(f.path)
	}
	if err != nil {
		return err
	} else if last[0] != '\n' { // as after a full disk or a power cut
		text = append([]byte{'\n'}, text...)
	}
	if _, err := out.Write(text); err != nil {
		return err
	}
	return out.Sync()
}

// latest returns the last batch that has yet to end, or nil.
func (f *file) latest() *batch {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.next != nil {
		return f.next
	}
	return f.current
}

func (b *batch) await() error {
	if b == nil {
		return nil
	}
	select {
	case <-b.ended:
		return b.err
	case <-time.After(syncTime):
		return errSlow
	}
}

func (b *batch) hasEnded() bool {
	select {
	case <-b.ended:
		return true
	default:
		return false
	}
}

func (b *batch) synced() bool { return b.hasEnded() && b.err == nil }

func (b *batch) failed() bool { return b != nil && b.hasEnded() && b.err != nil }
