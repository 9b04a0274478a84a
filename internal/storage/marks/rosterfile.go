package marks

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/sys/directio"
	"github.com/homestead-db/homestead/internal/sys/diskem"
)

const (
	// mendInterval is how often the file is tried, even on an idle node.
	mendInterval = time.Second
	pageBytes    = 4 << 10
)

// A rosterFile is overwritten in place, which costs one sync, and on most file systems no room. Only a new entry has it
// replaced, as that changes the header too. It may be nil.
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
	// grown says that it has entries which its header does not count.
	grown bool
	// stamp is the content's, and spent says that some file has had it.
	stamp stamp
	spent bool
	// mayRepeatID says that an earlier file of this boot may have had the id. This one lacks its entries, and so is written
	// only with its first own. By then the marks have judged the folder, and the log has their verdict.
	mayRepeatID bool
	rewrites    uint64
	ahead       saveAhead
}

// OpenRoster returns that of the node with some identity, for whatever is mounted as some folder. It is in the user's
// cache. A new one gets a random id, as it lacks the entries of any that was damaged or deleted. Only while
// none can be saved does the id follow from the given one, which must change with each boot.
//
// With an error it returns one that is saved as soon as it can be. Folders must still take shifts, or an earlier roster would count against them.
func OpenRoster(folder, identity string, id uint64, failed func(error)) (*Roster, error) {
	r := NewRoster(time.Now)
	path, err := notePath("rosters", folder, identity)
	if err != nil {
		path = "" // and every rewrite says why
	}
	saved, unread := os.ReadFile(path)
	f := &rosterFile{folder: folder, path: path, failed: failed, content: make([]byte, recordBytes), stamp: stampIn(saved), spent: true}
	sound, hasID := r.parse(saved)
	f.vouches.Store(hasID || !sound || directio.Unreadable(unread)) // as the next read may be right
	if hasID {
		f.stamp = f.stamp.takenBy(folder)
	} else {
		own, _ := readStamp(folder)
		if f.mayRepeatID = !f.vouches.Load() && unread != nil && CheckNotes(folder) != nil; !f.mayRepeatID {
			own.mask = newInstance()
		}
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

// put changes an entry's record, which may be the one after the last.
func (f *rosterFile) put(e entry, place int) {
	if f == nil {
		return
	}
	record := e.appendRecord(nil, place)
	f.mu.Lock()
	defer f.mu.Unlock()
	at := offsetOf(place)
	f.grown = f.grown || at == len(f.content)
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
	if !f.failing.Load() && f.from < f.to && (f.grown || f.overwrite(f.content[f.from:f.to], f.from) != nil) {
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
	if len(records) > 0 {
		diskem.Wait(len(records), 1)
	}
	_, err = file.WriteAt(records, int64(at))
	return errors.Join(err, file.Close())
}

func (f *rosterFile) rewrite() error {
	if f.rewrites++; f.spent && !f.isStamped() {
		f.stamp.file, f.spent = newInstance(), false
	}
	copy(f.content, f.stamp.header(len(f.content)/recordBytes-1))
	f.grown = false
	err, due := CheckNotes(f.folder), !f.mayRepeatID || len(f.content) > recordBytes
	if err == nil && due {
		err = writeNote(f.path, f.content)
	}
	if due && headroom.NoRoom(err) && f.rewriteInPlace() == nil {
		err = nil
	}
	if err == nil && due || f.isStamped() { // as even an attempt that has failed may have left the id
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
// The header comes last and alone, so that it never counts an entry which a power cut has taken.
func (f *rosterFile) rewriteInPlace() error {
	for page := (len(f.content) - 1) / pageBytes * pageBytes; page >= 0; page -= pageBytes {
		at := max(page, recordBytes)
		if err := f.overwrite(f.content[at:min(page+pageBytes, len(f.content))], at); err != nil {
			return err
		}
	}
	return f.overwrite(f.content[:recordBytes], 0)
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
	return t.roster.file.failing.Load() || since != nil && time.Since(*since) > mendInterval || t.roster.file.ahead.hangs()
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
