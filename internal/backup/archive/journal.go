package archive

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// A bucket charges for each request. So a process stores the latest changes of all its generations as one page of a
// journal, which is a ring of slots. Before a page is overwritten, each generation with entries in it is given a
// segment of all that it has in the ring.
//
//   - A generation's own log never has a hole. Journals only lead further.
//   - A marker in that log names the journal, and so does the head. Every slot exists while the marker does.
//   - Erasures, writes without a date and a split's dates go straight to the log.
//   - A ring that gets no page for abandonedTime may be pruned. So a page that is late counts only once the logs have it.

const (
	journalFormat  wire.Version = 8
	journalsFolder              = "journals/"
	// markerPrefix sorts after every segment, so a listing of the last ones has the markers too.
	markerPrefix = "~"
	slots        = 32
	// gatherTime is how long a page waits for other generations.
	gatherTime = 100 * time.Millisecond
	// maxPendingBytes of effects may be only in the ring, and so in memory too.
	maxPendingBytes = 32 << 20
	// idleHeadTime is how often the head of a generation without entries is brought up to date, for pruning.
	idleHeadTime = 10 * time.Minute
	// checkInterval is how often the writer makes sure that its slots are there.
	checkInterval = 5 * time.Minute
	// A page is late if it is stored over lateTime after the last one was begun. abandonedTime is longer by any clock.
	lateTime, abandonedTime = 15 * time.Second, 20 * time.Second
)

// A page has a piece for each of a journal's generations, though perhaps without entries. An unused slot's has none.
type page struct {
	Serial uint64
	Pieces []piece
}

type piece struct {
	Folder string
	segment
}

func (p *page) Code(c *wire.Codec) {
	c.Stamp()
	wire.Int(c, &p.Serial)
	wire.Slice(c, &p.Pieces, math.MaxInt, func(p *piece, c *wire.Codec) {
		c.String(&p.Folder)
		p.Code(c)
	})
}

func slotName(journal string, serial uint64) string {
	return fmt.Sprintf("%s%s/%02d", journalsFolder, journal, serial%slots)
}

// A Journal is one process's. Any goroutine may use it.
type Journal struct {
	mu        sync.Mutex
	gathering *gathering
	count     int // of members

	writing *semaphore.Weighted // guards the rest
	name    string              // empty while it has no members
	serial  uint64              // of the next page
	members []*member
	// spoiled says that the ring lacks a slot, or that a write to it has failed, and may yet land on a later page.
	spoiled   bool
	checkedAt time.Time
	begunAt   time.Time // the last page, or else the ring
}

// NewJournal returns one that has stored nothing.
func NewJournal() *Journal { return &Journal{writing: semaphore.NewWeighted(1)} }

// A gathering is a page that is yet to be stored.
type gathering struct {
	pieces map[*member]segment
	stored chan struct{}
	err    error
}

// A member is a generation that is written through a journal.
type member struct {
	journal *Journal
	// The journal's lock guards these. The marker is set once it may be in the bucket.
	marker          string
	announced, left bool

	filing *semaphore.Weighted // guards the rest
	// own is the generation as far as its own log goes, and pending all that the ring has beyond that.
	own     Generation
	pending segment
	bytes   int
	since   uint64 // the first page with any of those entries
	filedAt time.Time
}

func effectBytes(entries []stream.Entry) (bytes int) {
	for i := range entries {
		bytes += len(entries[i].Effects)
	}
	return bytes
}

// Append is the finished generation's, for a small share of a request. Calls that come together share one. Leave must follow the last.
func (j *Journal) Append(ctx context.Context, g *Generation, entries []stream.Entry, end End) error {
	s, err := g.nextSegment(entries, end)
	if err != nil {
		return err
	}
	j.mu.Lock()
	large := 4*effectBytes(entries)*max(j.count, 8) > maxPendingBytes
	if g.archive.version() < journalFormat || large || len(s.tombstones()) > 0 || s.undated().To != 0 || s.End.Moves != g.End.Moves {
		j.mu.Unlock()
		_, err = g.Append(ctx, entries, end)
		return err
	}
	if g.member == nil {
		own := Generation{archive: g.archive, folder: g.folder, End: g.End}
		g.member = &member{journal: j, filing: semaphore.NewWeighted(1), own: own, pending: segment{End: g.End}}
	}
	page, first := j.gathering, j.gathering == nil
	if first {
		page = &gathering{pieces: map[*member]segment{}, stored: make(chan struct{})}
	}
	j.gathering, page.pieces[g.member] = page, *s
	j.mu.Unlock()

	if first {
		time.Sleep(gatherTime)
		_ = j.writing.Acquire(context.WithoutCancel(ctx), 1)
		j.mu.Lock()
		j.gathering = nil
		j.mu.Unlock()
		page.err = j.store(ctx, g.archive, page.pieces)
		j.writing.Release(1)
		close(page.stored)
	}
	if <-page.stored; page.err == nil {
		g.End = s.End
	}
	return page.err
}

func (j *Journal) store(ctx context.Context, a *Archive, pieces map[*member]segment) error {
	var date stream.Date
	for m, s := range pieces {
		if date = max(date, s.End.Date); !slices.Contains(j.members, m) {
			j.setMembers(append(j.members, m))
			j.checkedAt = time.Time{} // its generation may be the first in a bucket that was emptied
		}
	}
	if err := j.open(ctx, a, date); err != nil {
		return err
	} else if err := j.makeRoom(ctx); err != nil {
		return err
	}
	p := page{Serial: j.serial}
	if err := j.eachMember(ctx, 1, func(_ context.Context, m *member) error {
		s, found := pieces[m]
		if !found {
			s.End = m.pending.End
		}
		p.Pieces = append(p.Pieces, piece{m.own.folder, s})
		return nil
	}); err != nil {
		return err
	}
	began := time.Now()
	if _, err := a.save(ctx, slotName(j.name, j.serial), &p); err != nil {
		j.spoiled = true
		return err
	}
	j.serial++
	for m, s := range pieces {
		_ = m.filing.Acquire(context.WithoutCancel(ctx), 1)
		if len(m.pending.Entries) == 0 {
			m.since, m.pending.After = p.Serial, s.After
		}
		m.pending.Entries, m.pending.End, m.bytes = append(m.pending.Entries, s.Entries...), s.End, m.bytes+effectBytes(s.Entries)
		m.filing.Release(1)
	}
	if j.late() {
		return j.close(ctx, a)
	}
	j.begunAt = began
	return j.eachMember(ctx, parallelReads, j.announce)
}

// late asks the wall clock too, as the other stands still while a machine is suspended.
func (j *Journal) late() bool {
	return max(time.Since(j.begunAt), time.Since(j.begunAt.Round(0))) > lateTime
}

func (j *Journal) setMembers(members []*member) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.members, j.count = members, len(members)
}

// eachMember calls f for so many at once, each with its lock.
func (j *Journal) eachMember(ctx context.Context, atOnce int, f func(context.Context, *member) error) error {
	return atMost(ctx, atOnce, len(j.members), func(ctx context.Context, i int) error {
		m := j.members[i]
		if err := m.filing.Acquire(ctx, 1); err != nil {
			return err
		}
		defer m.filing.Release(1)
		return f(ctx, m)
	})
}

// open makes sure of a sound ring.
func (j *Journal) open(ctx context.Context, a *Archive, date stream.Date) error {
	if j.name != "" && !j.spoiled && time.Since(j.checkedAt) >= checkInterval {
		names, err := a.names(ctx, journalsFolder+j.name+"/")
		if err != nil {
			return err
		}
		j.spoiled, j.checkedAt = len(names) < slots, time.Now()
	}
	if j.spoiled || j.name != "" && j.late() {
		if err := j.close(ctx, a); err != nil {
			return err
		}
	} else if j.name != "" {
		return nil
	}
	j.name, j.serial, j.checkedAt = fmt.Sprintf("%s-%08x", date.Time().Format(generationDate), rand.Uint32()), slots, time.Now()
	j.begunAt = j.checkedAt
	err := inParallel(ctx, slots, func(ctx context.Context, i int) error {
		_, err := a.save(ctx, slotName(j.name, uint64(i)), new(page))
		return err
	})
	j.spoiled = err != nil
	return err
}

// close deletes the ring, once no generation needs it.
func (j *Journal) close(ctx context.Context, a *Archive) error {
	j.spoiled = true
	err := j.eachMember(ctx, parallelReads, func(ctx context.Context, m *member) error { return m.withdraw(ctx) })
	if err == nil {
		err = bucket.DeleteAll(ctx, a.bucket, journalsFolder+j.name+"/")
	}
	if err == nil {
		j.name, j.spoiled = "", false
	}
	return err
}

// makeRoom frees the next slot, and memory.
func (j *Journal) makeRoom(ctx context.Context) error {
	if err := j.dismiss(ctx); err != nil {
		return err
	}
	return j.eachMember(ctx, parallelReads, func(ctx context.Context, m *member) error {
		overwritten := len(m.pending.Entries) > 0 && m.since+slots <= j.serial
		if overwritten || m.bytes*len(j.members) > maxPendingBytes || m.announced && time.Since(m.filedAt) > idleHeadTime {
			return m.file(ctx)
		}
		return nil
	})
}

// announce follows a page that names the member, so whoever prunes the journal finds its marker.
func (j *Journal) announce(ctx context.Context, m *member) error {
	if m.announced {
		return nil
	} else if m.marker == "" { // the process may write a generation twice over, if the first writer could not leave
		m.marker = fmt.Sprintf("%s%s%s%s.%08x", m.own.folder, logFolder, markerPrefix, j.name, rand.Uint32())
	}
	m.own.journal = j.name
	err := m.own.archive.bucket.Put(ctx, m.marker, nil)
	if err == nil {
		err = m.file(ctx)
	}
	m.announced = err == nil
	return err
}

// file moves what is pending to the generation's own log.
func (m *member) file(ctx context.Context) error {
	_, err := m.own.store(ctx, &m.pending)
	if err == nil {
		m.pending, m.bytes, m.filedAt = segment{End: m.own.End}, 0, time.Now()
	}
	return err
}

// bypass stores a segment in the generation's own log, after all that is pending.
func (m *member) bypass(ctx context.Context, s *segment) (bytes int64, err error) {
	if err = m.filing.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer m.filing.Release(1)
	if len(m.pending.Entries) > 0 {
		err = m.file(ctx)
	}
	if err == nil {
		bytes, err = m.own.store(ctx, s)
	}
	if err == nil {
		m.pending, m.filedAt = segment{End: s.End}, time.Now()
	}
	return bytes, err
}

// Leave moves all that a journal has of the generation to its own log. If that fails, the journal tries again with its next page.
func (g *Generation) Leave(ctx context.Context) error {
	m := g.member
	if m == nil {
		return nil
	}
	j := m.journal
	_ = j.writing.Acquire(context.WithoutCancel(ctx), 1)
	defer j.writing.Release(1)
	g.member, m.left = nil, true
	if err := j.dismiss(ctx); err != nil || len(j.members) > 0 || j.name == "" {
		return err
	}
	return j.close(ctx, g.archive)
}

// dismiss is done with the members that have left.
func (j *Journal) dismiss(ctx context.Context) error {
	err := j.eachMember(ctx, parallelReads, func(ctx context.Context, m *member) error {
		if m.left {
			return m.withdraw(ctx)
		}
		return nil
	})
	if err == nil {
		j.setMembers(slices.DeleteFunc(j.members, func(m *member) bool { return m.left }))
	}
	return err
}

// withdraw has the generation's own log say all, and name no journal.
func (m *member) withdraw(ctx context.Context) error {
	if m.marker == "" && m.pending.End == m.own.End {
		return nil
	}
	m.own.journal, m.announced = "", false
	err := m.file(ctx)
	if err == nil && m.marker != "" {
		err = m.own.archive.bucket.Delete(ctx, m.marker)
	}
	if err == nil {
		m.marker = ""
	}
	return err
}
