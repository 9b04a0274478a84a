package ingest

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A claim has the marks that a key may have, if the import was the last to write it. They differ while a write is on its way.
type claim struct {
	before, after uint64
	// until is the date before which only another client can have made the key go.
	until int64
	// creation, unless zero, is the id of a write that may have made the key. If that has not run, until does not count.
	creation uint64
}

// lifeOf returns the date until which an entry exists.
func lifeOf(e *rdb.Entry) int64 {
	if e.Type == 0 {
		return 0
	}
	life, last := cmp.Or(e.ExpiresAt, math.MaxInt64), int64(0)
	for _, m := range e.Members {
		if m.ExpiresAt == 0 {
			return life
		}
		last = max(last, m.ExpiresAt)
	}
	return min(life, cmp.Or(last, life)) // as a hash goes with its last field
}

func (c claim) made() bool { return c != claim{} }

func (c claim) covers(mark uint64) bool { return c.made() && (mark == c.before || mark == c.after) }

// A ledger knows what the import has written, and so may replace or delete. Its file has a line that names the job,
// and then records. A claim is in the file before its write is sent.
//
// Only the last record is sure to be synced. If a power cut shortens the file, some keys pass for another's, and are reported.
type ledger struct {
	path, job string
	resumed   bool
	// finished says that the verdict was given, so that no key may be written again.
	finished bool

	// keys has locks of its own, which come after mu. Only one goroutine at a time sets any one claim.
	keys holdings

	mu        sync.Mutex
	file      *os.File // nil until the first flush, so an import that is refused leaves none
	unflushed []byte
	records   int // in the file, and on their way there
	// notes has the hashes of the partitions that the import has keys in, and deletionNote.
	notes map[uint64]struct{}
	// histories has the hashes of the source's present ids, each with an offset beyond which nothing has been copied.
	histories map[uint64]int64
	// parts counts those that the ids are of.
	parts int
	// memory is that of the source's parts. Each byte has a record, with its place for a hash.
	memory []byte
}

// spareRecords keep a small file from being compacted often.
const spareRecords = 100_000

const ledgerPrefix = "homestead import 2 "

// A record is one of these bytes, a hash and a claim.
const (
	keyRecord, noteRecord, memoryRecord, finishRecord = 'k', 'n', 't', 'f'
	historyRecord, formerHistoryRecord, partsRecord   = 'h', 'x', 'p'
	claimBytes                                        = 5 * 8 // with its hash
	recordBytes                                       = 1 + claimBytes
)

func openLedger(path, job string) (*ledger, error) {
	l := &ledger{path: path, job: fmt.Sprintf("%s%016x\n", ledgerPrefix, xxhash.Sum64String(job)), notes: map[uint64]struct{}{}}
	l.unflushed, l.histories = []byte(l.job), map[uint64]int64{}
	l.keys.init(filepath.Dir(path))
	if err := l.open(0); errors.Is(err, os.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	if err := l.read(); err != nil {
		return nil, errors.Join(err, l.close())
	}
	return l, nil
}

func (l *ledger) open(flags int) (err error) {
	if l.file, err = os.OpenFile(l.path, os.O_RDWR|os.O_APPEND|flags, 0o600); err != nil {
		return err
	}
	if info, err := l.file.Stat(); err != nil || !info.Mode().IsRegular() {
		return errors.Join(fmt.Errorf("%s is not a regular file", l.path), err, l.close())
	}
	if err := unix.Flock(int(l.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another import is using %s: %w", l.path, err), l.close())
	}
	return nil
}

func (l *ledger) read() error {
	in, line := bufio.NewReader(l.file), make([]byte, len(l.job))
	if _, err := io.ReadFull(in, line); errors.Is(err, io.EOF) { // so its import was killed as it began
		return nil
	} else if err != nil || string(line) != l.job {
		return fmt.Errorf("%s is not the state of an import with this source, cluster, --db, --tag and release: delete it, or give another --state", l.path)
	}
	l.resumed, l.unflushed = true, nil
	for size := int64(len(line)); ; size += recordBytes {
		var record [recordBytes]byte
		switch _, err := io.ReadFull(in, record[:]); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return cmp.Or(l.keys.err(), l.file.Truncate(size))
		case err != nil:
			return err
		}
		hash, c := parseClaim(record[1:])
		if l.apply(record[0], hash, c); record[0] == keyRecord {
			l.keys.visit(hash, func(h *holding) { h.claim = c })
		}
	}
}

// apply only counts a claim's record, as keys has that.
func (l *ledger) apply(kind byte, hash uint64, c claim) {
	switch l.records++; kind {
	case noteRecord:
		l.notes[hash] = struct{}{}
	case historyRecord:
		l.histories[hash] = c.until
	case formerHistoryRecord:
		delete(l.histories, hash)
	case partsRecord:
		l.parts = int(hash)
	case memoryRecord:
		l.memory = append(l.memory[:min(hash, uint64(len(l.memory)))], byte(c.after))
	case finishRecord:
		l.finished = true
	}
}

func (l *ledger) record(kind byte, hash uint64, c claim) {
	l.apply(kind, hash, c)
	l.unflushed = appendRecord(l.unflushed, kind, hash, c)
}

func appendRecord(b []byte, kind byte, hash uint64, c claim) []byte {
	return appendClaim(append(b, kind), hash, c)
}

func parseClaim(b []byte) (hash uint64, c claim) {
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(b[8*i:]) }
	return word(0), claim{word(1), word(2), int64(word(3)), word(4)}
}

func appendClaim(b []byte, hash uint64, c claim) []byte {
	for _, word := range [...]uint64{hash, c.before, c.after, uint64(c.until), c.creation} {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b
}

// flush writes the records so far.
func (l *ledger) flush() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.keys.err(); err != nil || len(l.unflushed) == 0 {
		return err
	}
	if l.file == nil {
		if err := l.open(os.O_CREATE | os.O_EXCL); err != nil {
			return err
		}
	}
	n, err := l.file.Write(l.unflushed)
	if l.unflushed = slices.Delete(l.unflushed, 0, n); err == nil && !l.finished && l.records > 3*l.standing()+spareRecords {
		return l.compact()
	}
	return err
}

// standing counts the records that are not outdated, but for a few.
func (l *ledger) standing() int { return int(l.keys.sum().claims) + len(l.notes) }

// compact replaces the file with one that has no outdated record, of which following makes ever more.
func (l *ledger) compact() error {
	file, err := os.CreateTemp(filepath.Dir(l.path), filepath.Base(l.path)+".*")
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file) // which keeps its first error for Flush
	_, _ = out.WriteString(l.job)
	put := func(kind byte, hash uint64, c claim) {
		_, _ = out.Write(appendRecord(out.AvailableBuffer(), kind, hash, c))
	}
	l.keys.eachClaim(func(hash uint64, c claim) { put(keyRecord, hash, c) })
	for hash := range l.notes {
		put(noteRecord, hash, claim{})
	}
	for hash, offset := range l.histories {
		put(historyRecord, hash, claim{until: offset})
	}
	put(partsRecord, uint64(l.parts), claim{})
	for i, b := range l.memory {
		put(memoryRecord, uint64(i), claim{after: uint64(b)})
	}
	if err = errors.Join(l.keys.err(), out.Flush(), file.Sync(), unix.Flock(int(file.Fd()), unix.LOCK_EX)); err == nil {
		err = os.Rename(file.Name(), l.path)
	}
	if err != nil {
		return errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	old := l.file
	l.file, l.records = file, l.standing()
	return old.Close()
}

// sync leaves finish little to wait for.
func (l *ledger) sync() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file == nil {
		return nil
	}
	return l.file.Sync()
}

// finish gives up the keys for good.
func (l *ledger) finish() error {
	l.record(finishRecord, 0, claim{})
	if err := l.flush(); err != nil {
		return err
	}
	folder, err := os.Open(filepath.Dir(l.path))
	if err != nil {
		return err
	}
	return errors.Join(l.file.Sync(), folder.Sync(), folder.Close())
}

func (l *ledger) close() error {
	if l.file == nil {
		return l.keys.close()
	}
	return errors.Join(l.keys.close(), l.file.Close())
}

func (l *ledger) remove() error { return os.Remove(l.path) }

// empty reports that the cluster owes nothing to the import.
func (l *ledger) empty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, deleted := l.notes[deletionNote]
	return l.keys.sum().claims == 0 && !deleted
}

// visit returns the claim to a name, and notes that this walk has come to it, and what it has found in the source.
func (l *ledger) visit(name []byte, found census) claim {
	return l.keys.visit(xxhash.Sum64(name), func(h *holding) { h.found = found })
}

// set replaces the claim to a key. The zero claim gives it up.
func (l *ledger) set(key []byte, c claim) {
	if hash := xxhash.Sum64(key); l.keys.visit(hash, func(h *holding) { h.claim = c }) != c {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.record(keyRecord, hash, c)
	}
}

// claimTo returns that to a name, and whether this walk has come to it.
func (l *ledger) claimTo(name string) (_ claim, seen bool) {
	return l.keys.get(xxhash.Sum64String(name))
}

func (l *ledger) note(hash uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, noted := l.notes[hash]; !noted {
		l.record(noteRecord, hash, claim{})
	}
}

func (l *ledger) noted(hash uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, noted := l.notes[hash]
	return noted
}

func (l *ledger) notePartition(key []byte)      { l.note(partition.Hash(partition.Of(key))) }
func (l *ledger) hasPartition(name []byte) bool { return l.noted(partition.Hash(name)) }

// deletionNote says that some copy has been deleted, or has expired. Its text is no partition's name, as it has a tag.
var deletionNote = xxhash.Sum64String("{deletion}")

// epochs stands among the histories for those of a source's cluster, with the latest for an offset.
var epochs = xxhash.Sum64String("epochs")

func latestEpoch(parts []*load.Part) (epoch int64) {
	for _, part := range parts {
		epoch = max(epoch, part.Epoch)
	}
	return epoch
}

// noteSource replaces what is known of it with a survey. An earlier history would lack what has been copied since.
func (l *ledger) noteSource(parts []*load.Part) {
	l.mu.Lock()
	defer l.mu.Unlock()
	present := map[uint64]bool{epochs: true}
	if epoch := latestEpoch(parts); epoch != l.histories[epochs] {
		l.record(historyRecord, epochs, claim{until: epoch})
	}
	for _, part := range parts {
		for _, id := range part.IDs {
			hash := xxhash.Sum64String(id)
			present[hash] = true
			if offset, known := l.histories[hash]; !known || offset < part.Offset {
				l.record(historyRecord, hash, claim{until: part.Offset})
			}
		}
		l.recordMemory(part.Memory)
	}
	if len(parts) != l.parts {
		l.record(partsRecord, uint64(len(parts)), claim{})
	}
	for hash := range l.histories {
		if !present[hash] {
			l.record(formerHistoryRecord, hash, claim{})
		}
	}
}

func (l *ledger) noteMemory(memory string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.recordMemory(memory)
}

func (l *ledger) recordMemory(memory string) {
	if memory != string(l.memory) {
		for i := range len(memory) {
			l.record(memoryRecord, uint64(i), claim{after: uint64(memory[i])})
		}
	}
}

// strangers returns the parts that may lack some of what the import has copied. If an earlier one has no successor, any may have its slots.
func (l *ledger) strangers(parts []*load.Part) []*load.Part {
	strangers := slices.DeleteFunc(slices.Clone(parts), l.continues)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(parts)-len(strangers) < l.parts || l.mayHidePrimary(parts) {
		return parts
	}
	return strangers
}

// mayHidePrimary reports whether one may have come and gone unseen. That shows in the SlotsID of the primary whose slots
// it had, but not in the offset of its successor. So each epoch since the last survey must then be a present primary's.
func (l *ledger) mayHidePrimary(parts []*load.Part) bool {
	last, succeeded, taken := l.histories[epochs], false, int64(0)
	for _, part := range parts {
		_, known := l.histories[xxhash.Sum64String(part.SlotsID)]
		if succeeded = succeeded || !known; part.OwnEpoch > last {
			taken++
		}
	}
	return succeeded && latestEpoch(parts) > last+taken
}

// continues reports whether a part is known to have every write that the import has copied from its history.
func (l *ledger) continues(part *load.Part) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	ids := part.IDs
	if part.SlotsID != "" { // Between two surveys, its keys may have been with a primary that has come and gone.
		ids = []string{part.SlotsID}
	}
	for _, id := range ids {
		if _, known := l.histories[xxhash.Sum64String(id)]; known {
			return true
		}
	}
	offset, known := l.histories[xxhash.Sum64String(part.Predecessor)]
	return known && offset <= part.PredecessorOffset
}
