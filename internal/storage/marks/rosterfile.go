package marks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A roster's file is text, in records of one length: first its id and its stamp, and then each entry. Records keep their places and
// cross no sector, so a torn write mixes only old ones and new. v0.7.0 has just the id and each entry's first line.
const (
	idLayout    = "roster %x\n"
	shiftLayout = "founding %x, shard %d, shift %d\n"
	termLayout  = "term %x, last %x %x\n"
	recordBytes = 128
	// mendInterval is how often the file is tried, even on an idle node.
	mendInterval = time.Second
	pageBytes    = 4 << 10
)

// A rosterFile is overwritten in place, which costs one sync, and on most file systems no room. It may be nil.
//
// Once it has the roster's id, it vouches after a reboot for any folder that is not behind it. So from then on,
// a save that fails waits until it succeeds. So does any while the folder lacks the stamp, as an earlier file may vouch for it.
type rosterFile struct {
	folder, path string
	// failed is told the first of a series of failures, and failing is about the last attempt.
	failed    func(error)
	failing   atomic.Bool
	vouches   atomic.Bool
	unstamped atomic.Bool
	// writingSince is when the write that is under way began, or nil.
	writingSince atomic.Pointer[time.Time]
	stop         context.CancelFunc
	stopped      <-chan struct{}
	mender       sync.WaitGroup

	mu       sync.Mutex
	content  []byte
	from, to int // what is unsaved of it
	// stamp is the content's, and spent says that some file has had it.
	stamp stamp
	spent bool
}

// OpenRoster returns that of the node with some identity, for whatever is mounted as some folder. It is in the user's
// cache. If there is none yet, it gets the given id.
//
// With an error it returns one that is saved as soon as it can be. Folders must still take shifts, or an earlier roster would count against them.
func OpenRoster(folder, identity string, id uint64, failed func(error)) (*Roster, error) {
	r := NewRoster(time.Now)
	r.ID = id
	path, err := notePath("rosters", folder, identity)
	if err != nil {
		path = "" // and every rewrite says why
	}
	saved, unread := os.ReadFile(path)
	f := &rosterFile{folder: folder, path: path, failed: failed, content: blankRecord(), stamp: stampIn(saved), spent: true}
	hasID := r.parse(string(saved))
	f.vouches.Store(hasID || directio.Unreadable(unread))
	if hasID {
		f.stamp = f.stamp.takenBy(folder)
	} else {
		own, _ := readStamp(folder)
		f.stamp = stamp{id: id ^ own.mask, mask: own.mask}
	}
	r.ID = f.stamp.id
	for place, e := range r.entries {
		f.put(e, place)
	}
	err = f.rewrite() // before any folder notes the id, and as nothing else shows that it can be saved
	f.failing.Store(err != nil)
	var running context.Context
	running, f.stop = context.WithCancel(context.Background())
	r.file, f.stopped = f, running.Done()
	f.mender.Go(func() { f.keepMending(running) })
	return r, err
}

func (r *Roster) parse(saved string) (hasID bool) {
	ids, _ := fmt.Sscanf(saved, idLayout, &r.ID) // or else it keeps the given one
	previous := ""
	for line := range strings.Lines(saved + "\n") {
		if e, ok := parseShift(previous); ok && e.shard != stampShard {
			_, _ = fmt.Sscanf(line, termLayout, &e.term, &e.progress.Last.Term, &e.progress.Last.Index) // or else it is v0.7.0's
			r.raise(e)
		}
		previous = line
	}
	return ids == 1
}

func parseShift(line string) (e entry, ok bool) {
	_, err := fmt.Sscanf(line, shiftLayout, &e.founding, &e.shard, &e.progress.Shift)
	return e, err == nil
}

func blankRecord() []byte { return fmt.Appendf(nil, "%*s", recordBytes, "\n") }

// put changes an entry's record, which may be the one after the last.
func (f *rosterFile) put(e entry, place int) {
	if f == nil {
		return
	}
	record := blankRecord()
	_ = fmt.Appendf(record[:0], shiftLayout+termLayout,
		e.founding, e.shard, e.progress.Shift, uint64(e.term), uint64(e.progress.Last.Term), e.progress.Last.Index)
	f.mu.Lock()
	defer f.mu.Unlock()
	at := (place + 1) * recordBytes
	f.content = append(f.content, record[copy(f.content[at:], record):]...)
	f.from, f.to = min(f.from, at), max(f.to, at+recordBytes)
}

func (f *rosterFile) isStamped() bool {
	saved, _ := os.ReadFile(f.path)
	return f.stamp.file != 0 && stampIn(saved).file == f.stamp.file
}

// isAnother reports that a file which was out of sight is back. It reads without the lock, so as to delay no save.
func (f *rosterFile) isAnother() bool {
	saved, err := os.ReadFile(f.path)
	f.mu.Lock()
	defer f.mu.Unlock()
	return err == nil && stampIn(saved).file != f.stamp.file
}

// save returns once no earlier records can vouch for a folder, or the file has been stopped.
func (f *rosterFile) save() {
	for f != nil && !f.trySave() {
		select {
		case <-f.stopped:
			return
		case <-time.After(mendInterval / 10):
		}
	}
}

func (f *rosterFile) trySave() bool {
	f.writingSince.Store(new(time.Now()))
	defer f.writingSince.Store(nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.failing.Load() && f.from < f.to && f.overwrite(f.content[f.from:f.to], f.from) != nil {
		f.mend()
	}
	f.from, f.to = len(f.content), 0
	return !f.stuck()
}

func (f *rosterFile) stuck() bool {
	return f != nil && f.failing.Load() && (f.vouches.Load() || f.unstamped.Load())
}

func (f *rosterFile) overwrite(records []byte, at int) error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|syncData, 0) // each time, as the cache may have been cleared
	if err != nil {
		return err
	}
	_, err = file.WriteAt(records, int64(at))
	return errors.Join(err, file.Close())
}

func (f *rosterFile) rewrite() error {
	if f.spent && !f.isStamped() {
		f.stamp.file, f.spent = newInstance(), false
	}
	copy(f.content, blankRecord())
	copy(f.content, f.stamp.String())
	err := CheckNotes(f.folder)
	if err == nil {
		err = writeNote(f.path, f.content)
	}
	if headroom.NoRoom(err) && f.rewriteInPlace() == nil {
		err = nil
	}
	if err == nil || f.isStamped() { // as even an attempt that has failed may have left the id
		f.spent = true
		f.vouches.Store(true)
	}
	if err == nil || !f.vouches.Load() { // so the node goes on
		unsaved := stampFolder(f.folder, f.stamp)
		f.unstamped.Store(unsaved != nil)
		err = errors.Join(err, unsaved)
	}
	return err
}

// rewriteInPlace begins at the end. v0.7.0's entries are shorter, so none is lost if the file cannot grow.
func (f *rosterFile) rewriteInPlace() error {
	for at := (len(f.content) - 1) / pageBytes * pageBytes; at >= 0; at -= pageBytes {
		if err := f.overwrite(f.content[at:min(at+pageBytes, len(f.content))], at); err != nil {
			return err
		}
	}
	return nil
}

func (f *rosterFile) mend() {
	err := f.rewrite()
	if failing := f.failing.Swap(err != nil); err != nil && !failing {
		f.failed(err)
	}
}

// keepMending tries once more as it ends.
func (f *rosterFile) keepMending(ctx context.Context) {
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-time.After(mendInterval):
		}
		if f.failing.Load() || f.overwrite(nil, 0) != nil || f.isAnother() {
			f.mu.Lock()
			f.mend()
			f.mu.Unlock()
		}
	}
}

// Unnoted reports that the roster cannot be saved just now, or that its disk hangs. Any goroutine may call it.
func (t *Table) Unnoted() bool {
	if t.roster == nil || t.roster.file == nil {
		return false
	}
	since := t.roster.file.writingSince.Load()
	return t.roster.file.failing.Load() || since != nil && time.Since(*since) > mendInterval
}

// Stuck reports that a save would wait for the roster to be writable.
func (t *Table) Stuck() bool { return t.roster != nil && t.roster.file.stuck() }

// GiveUp lets a save return although it has failed. It is for a node that will acknowledge nothing more.
func (t *Table) GiveUp() {
	if t.roster != nil && t.roster.file != nil {
		t.roster.file.stop()
	}
}

func (r *Roster) close() {
	if r != nil && r.file != nil {
		r.file.stop()
		r.file.mender.Wait()
	}
}
