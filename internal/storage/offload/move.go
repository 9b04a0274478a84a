package offload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

// uploadTimeout lets the largest file go at a megabyte a second.
const uploadTimeout = 5 * time.Minute

// A Bank is one copy of a shard's data.
type Bank interface {
	Holding() *Holding
	FirstSlot() topology.Slot
	// Sealed returns the files that have stopped growing, which stay open until release is called.
	Sealed() (files []*history.File, release func())
	// Reopen calls change, while the bank's files stay as they are, unless f is no longer one of them.
	// If that reports true, it opens the file again.
	Reopen(f *history.File, change func() (changed bool, err error)) error
	// AtHome returns a test of whether an entry's key is that of a user of this region, for one goroutine.
	AtHome() func(key []byte) bool
	// Note records an error if it is damage, and returns it.
	Note(error) error
}

// Move uploads or fetches one file of a bank, if its role calls for that, and reports whether it did. Several
// goroutines may call it at once. An error that is not a history.ErrDamaged is the disk's.
func (t *Tier) Move(bank Bank, roomBytes int64) (moved bool, err error) {
	files, release := bank.Sealed()
	defer release()
	f, role, done := bank.Holding().take(files, roomBytes)
	if f == nil {
		return false, nil
	}
	defer done()
	if f.Remote() == nil {
		err = t.upload(bank, f, role)
	} else {
		err = t.fetch(bank, f)
	}
	return err == nil, bank.Note(err)
}

// Failing reports that the last request has failed. The tier may be nil.
func (t *Tier) Failing() bool {
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failing
}

// Pin brings some files to the disk, and keeps them there until unpin is called, even after an error.
func (t *Tier) Pin(bank Bank, wanted []history.Extent, roomBytes func() int64) (unpin func(), err error) {
	bank.Holding().pin(wanted, 1)
	files, release := bank.Sealed()
	defer release()
	for _, f := range files {
		if err != nil || f.Remote() == nil || !slices.ContainsFunc(wanted, f.Is) {
			continue
		}
		// Its entries are about to be written again, and the upkeep of other shards waits meanwhile.
		if err = history.ErrUnavailable; 2*f.Bytes <= roomBytes() && !t.Failing() {
			err = t.fetch(bank, f)
		}
	}
	return func() { bank.Holding().pin(wanted, -1) }, err
}

func (t *Tier) upload(bank Bank, f *history.File, role Role) (err error) {
	about := footer{Object: newObjectID(Origin{t.Owner(), t.BranchAt(bank.FirstSlot())}), FileBytes: f.Bytes, Salt: f.Salt, Role: role}
	key := t.newKey()
	t.claimUpload()
	t.use(about.Object, 1)
	defer t.use(about.Object, -1)
	// The stub's making verifies the file, and so what was uploaded. It comes second, as it would be in vain while the bucket is down.
	scratch := scratchFor(f)
	defer t.fs.Remove(scratch) //nolint:errcheck // it has been renamed, or else a start deletes it
	if err := t.put(f, about.Object, key); err != nil {
		return err
	} else if err := t.writeStub(scratch, bank, f, about, key); err != nil {
		return err
	}
	decided := false
	err = bank.Reopen(f, func() (bool, error) {
		if decided = bank.Holding().leave(f.Number, role); !decided {
			return false, nil
		}
		return true, t.replace(f.Path(), scratch, f.StubPath())
	})
	if decided {
		bank.Holding().left()
	}
	return err
}

func scratchFor(f *history.File) string { return f.Path() + "-" + rand.Text() + history.ScratchSuffix }

// replace gives a scratch file its name, and only once that is durable deletes what it stands in for.
func (t *Tier) replace(old, scratch, name string) error {
	if err := t.fs.Rename(scratch, name); err != nil {
		return err
	} else if err := history.SyncDir(t.fs, t.fs.PathDir(name)); err != nil {
		return err
	}
	_ = t.fs.Remove(old) // or else a start deletes the stub
	return nil
}

func (t *Tier) put(f *history.File, id objectID, key objectKey) error {
	source, done := f.Uncached()
	defer done()
	content := &fileReader{file: source}
	err := t.request(uploadTimeout, func(ctx context.Context) error {
		return t.Bucket.PutFrom(ctx, t.name(id), key.encrypt(content, f.Bytes))
	})
	return cmp.Or(content.close(), err)
}

// A fileReader is the body of a request, which an HTTP client may go on reading after that has failed.
type fileReader struct {
	mu   sync.Mutex
	file *history.File // nil once it is closed
	err  error
}

func (r *fileReader) ReadAt(buf []byte, offset int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil {
		return 0, os.ErrClosed
	} else if err := r.file.ReadStored(buf, offset); err != nil {
		r.err = err
		return 0, err
	}
	return len(buf), nil
}

// close returns any error of the file's own.
func (r *fileReader) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.file = nil
	return r.err
}

func (t *Tier) writeStub(path string, bank Bank, f *history.File, about footer, secret objectKey) error {
	out, err := history.Append(t.fs, path, 0, pace.None{})
	if err != nil {
		return err
	}
	source, done := f.Uncached()
	defer done()
	w, sweep, atHome := stubWriter{out: out}, history.Sweep{Pacer: pace.None{}}, bank.AtHome()
	err = sweep.VisitStored(source, about.Role == HomeUsers, func(at history.Pointer, key, stored []byte) error {
		if at.Address == f.Dictionary.Address {
			w.dictionary = slices.Clone(stored)
		} else if about.Role == HomeUsers && atHome(key) {
			return cmp.Or(w.add(at.Offset(), stored), t.stopped())
		}
		return nil
	})
	if err == nil {
		about.DictionaryOffset = uint32(f.Dictionary.Offset())
		err = w.finish(about, secret)
	}
	return errors.Join(err, out.Close())
}

func (t *Tier) stopped() error {
	if t.running.Err() != nil {
		return history.ErrUnavailable
	}
	return nil
}

func (t *Tier) fetch(bank Bank, f *history.File) error {
	scratch := scratchFor(f)
	out, err := history.Append(t.fs, scratch, 0, pace.None{})
	if err != nil {
		return err
	}
	defer t.fs.Remove(scratch) //nolint:errcheck // it has been renamed, or else a start deletes it
	sweep := history.Sweep{Pacer: pace.None{}}
	var piece []byte
	for offset := int64(0); offset < f.Bytes && err == nil; {
		if piece, offset, err = sweep.AppendStored(piece[:0], f, offset, sweepBytes); err == nil {
			err = out.Write(piece)
		}
	}
	if err == nil {
		err = out.Sync()
	}
	if err = errors.Join(err, out.Close()); err != nil {
		return err
	}
	return bank.Reopen(f, func() (bool, error) { return true, t.replace(f.StubPath(), scratch, f.Path()) })
}
