package history

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// A file that has stopped growing may be kept elsewhere. The folder then has a stub in its place, which says where.
const (
	// StubSuffix ends the name of a stub. One that lies beside its file counts for nothing.
	StubSuffix = ".remote"
	// ScratchSuffix ends a name that begins with a file's, and that a start deletes.
	ScratchSuffix = ".scratch"
)

// ErrUnavailable is wrapped by the error for a remote file that cannot be read just now. It is also an
// ErrDamaged, so that it fails only the work that meets it. But it is no reason to mend anything.
var ErrUnavailable error = unavailable{}

type unavailable struct{}

func (unavailable) Error() string { return "the bucket is unavailable" }
func (unavailable) Unwrap() error { return ErrDamaged }

// A Remote reads a file that is kept elsewhere. Any goroutine may use it.
type Remote interface {
	// ReadAt fails with io.EOF, ErrUnavailable, or os.ErrNotExist. It may first read what comes before some damage.
	ReadAt(buf []byte, offset int64) (int, error)
	// Excerpt returns the stored entry at an offset, if the local disk has a copy of it.
	Excerpt(offset int64) []byte
	Close()
}

// A RemoteOpener reads the stub of an extent. It fails with os.ErrNotExist if there is no sound one.
type RemoteOpener func(stubPath string, e Extent) (Remote, error)

// SetRemoteOpener comes before any other use of the folder. Without one, a remote file is missing.
func (d *Folder) SetRemoteOpener(open RemoteOpener) { d.openRemote = open }

// Remote returns nil for a file that is on the local disk.
func (h *handle) Remote() Remote { return h.remote }

// StubPath returns the name of the file's stub, whether it has one or not.
func (h *handle) StubPath() string { return strings.TrimSuffix(h.Path(), suffix) + StubSuffix }

// Reopen returns the file as it is now kept, for the caller to release. Readers of f are not disturbed.
func (f *File) Reopen() (*File, error) {
	again := &File{Extent: f.Extent, handle: f.folder.claim(f.Number), codec: f.codec}
	if err := again.open(); err != nil {
		again.Release()
		return nil, err
	}
	return again, nil
}

func (f *File) open() error {
	err := f.openReader()
	if errors.Is(err, os.ErrNotExist) && f.folder.openRemote != nil {
		f.remote, err = f.folder.openRemote(f.StubPath(), f.Extent)
	}
	return err
}

func (f *File) readRemote(buf []byte, offset int64) ([]byte, error) {
	n, err := f.remote.ReadAt(buf, offset)
	if errors.Is(err, ErrUnavailable) {
		return buf[:0], fmt.Errorf("reading %s: %w", f.Number.Name(), err)
	} else if errors.Is(err, os.ErrNotExist) {
		return buf[:n], f.Number.NotInBucket()
	}
	return buf[:n], nil
}

// NotInBucket returns the flaw of a remote file that has gone.
func (n Number) NotInBucket() error { return n.Start().damaged("is missing from the bucket") }

// excerpt returns nil unless a remote file's entry can be had from the local disk.
func (f *File) excerpt(at Pointer) []byte {
	if f.remote == nil {
		return nil
	}
	return f.remote.Excerpt(at.Offset())
}

// ReadsRemotely reports whether Read would have to ask elsewhere. It may read the disk.
func (f *File) ReadsRemotely(at Pointer) bool { return f.remote != nil && f.excerpt(at) == nil }

// Remotes counts the set's remote files, and their size.
func (s *Set) Remotes() (files int, bytes int64) { return s.remotes, s.remoteBytes }

// ReadStored fills a buffer with a part of the file, which it does not verify.
func (f *File) ReadStored(buf []byte, offset int64) error {
	read, err := f.readAt(buf, offset)
	if err == nil && len(read) < len(buf) {
		return f.PointerTo(offset+int64(len(read)), 0).damaged("has been cut off")
	}
	return err
}

// VisitStored verifies a file, and gives visit each entry as it is stored, with its key if keys are wanted.
// The dictionary has none. Both are valid only during the call.
func (s *Sweep) VisitStored(f *File, keys bool, visit func(at Pointer, key, stored []byte) error) error {
	return s.each(f, 0, func(at Pointer, raw []byte) (_ bool, err error) {
		var key []byte
		if keys && at.Address != f.Dictionary.Address {
			key, _, err = s.decoder.Decode(f, at, raw)
		} else {
			_, _, err = f.unwrap(at, raw)
		}
		if _, end := measure(raw); err == nil {
			err = visit(at, key, raw[:end])
		}
		return true, err
	})
}

// remoteSteps pace a sweep of a remote file. A read takes long however small it is, and none of the
// disk's time. So each is twice the size of the last, up to a limit.
type remoteSteps struct{ lastBytes int }

func (p remoteSteps) StepBytes() int { return min(max(1<<20, 2*p.lastBytes), 32<<20) }
func (remoteSteps) Step(work func()) { work() }
