package mobility

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/topology"
)

// The first version of moving on the first reads, kept for comparison.

const (
	// oldIdleTime without use frees a partition to move.
	oldIdleTime = 10 * time.Second
	// A visitor who makes oldStreakWrites in a row, while nobody else has written
	// for oldStreakTime, gets even a contested partition.
	oldStreakWrites = 3
	oldStreakTime   = 2 * time.Second
	// busyWrites at home, no more than oldStreakTime apart, mark a partition that is
	// not to be taken away by one write from elsewhere.
	busyWrites = 8
	// oldAskInterval is how often a region asks for a partition that it reads.
	oldAskInterval = 3 * time.Second

	// oldReadTick is the unit of the times in the table of reads.
	oldReadTick = 1 << 28 * time.Nanosecond
)

// A original serves one cell's leader. Read and Ask may be called from any
// goroutine, and the rest from only one.
type original struct {
	home    topology.Region
	started time.Duration
	// reads holds a fingerprint and a time, 16 bits each: of the last read of a
	// partition that is homed here, or the last request for one that is not.
	reads []atomic.Uint32
	uses  []oldUse
}

// oldUse is what the home remembers of a partition. Times are in moments.
type oldUse struct {
	fingerprint uint16
	homeWrites  uint8 // in the present run
	streak      uint8 // of the writer's
	writer      topology.Region
	reader      topology.Region
	homeWroteAt moment
	writerAt    moment
	readerAt    moment
	contestedAt moment
}

// newOriginal returns a policy for a cell in the home region. It remembers size
// partitions, which must be a power of two.
func newOriginal(home topology.Region, now time.Duration, size int) *original {
	return &original{home: home, started: now, reads: make([]atomic.Uint32, size), uses: make([]oldUse, size)}
}

func (p *original) index(hash uint64) (int, uint16) {
	return int(hash>>16) & (len(p.uses) - 1), uint16(hash>>48) | 1
}

// readWithin reports whether the table of reads has a partition from within d.
func (p *original) readWithin(hash uint64, d, now time.Duration) bool {
	i, fingerprint := p.index(hash)
	entry := p.reads[i].Load()
	return uint16(entry>>16) == fingerprint && time.Duration(uint16(now/oldReadTick)-uint16(entry))*oldReadTick < d
}

// Read notes a read of a partition that is homed here.
func (p *original) Read(hash uint64, now time.Duration) {
	i, fingerprint := p.index(hash)
	if entry := uint32(fingerprint)<<16 | uint32(uint16(now/oldReadTick)); p.reads[i].Load() != entry {
		p.reads[i].Store(entry)
	}
}

// Ask notes a read of a partition that is homed elsewhere, and reports whether
// to tell its home.
func (p *original) Ask(hash uint64, now time.Duration) bool {
	if p.readWithin(hash, oldAskInterval, now) {
		return false
	}
	p.Read(hash, now)
	return true
}

func (p *original) use(hash uint64) *oldUse {
	i, fingerprint := p.index(hash)
	if p.uses[i].fingerprint != fingerprint {
		p.uses[i] = oldUse{fingerprint: fingerprint}
	}
	return &p.uses[i]
}

// Arrived notes that a partition has just moved here.
func (p *original) Arrived(hash uint64, now time.Duration) {
	u := p.use(hash)
	*u = oldUse{fingerprint: u.fingerprint, contestedAt: at(now)}
}

// Visit notes that another region reads a partition that is homed here, and
// reports whether the partition should move there.
func (p *original) Visit(hash uint64, from topology.Region, now time.Duration) bool {
	u := p.use(hash)
	if u.reader != from && u.readerAt.within(oldIdleTime, now) {
		u.reader, u.readerAt = p.home, at(now) // read from several places, so from none in particular
		return false
	}
	u.reader, u.readerAt = from, at(now)
	used := p.readWithin(hash, oldIdleTime, now) || u.homeWroteAt.within(oldIdleTime, now) ||
		u.contestedAt.within(oldIdleTime, now) || u.writer != from && u.writerAt.within(oldIdleTime, now)
	return !used && now-p.started >= oldIdleTime
}

// Write notes a write to a partition that is homed here, and reports whether
// the partition should move to the writer.
func (p *original) Write(hash uint64, from topology.Region, now time.Duration) bool {
	u := p.use(hash)
	if u.streak > 0 && u.writer != from && u.writerAt.within(oldIdleTime, now) {
		u.contestedAt = at(now)
	}
	if u.writer != from {
		u.streak = 0
	}
	if !u.homeWroteAt.within(oldStreakTime, now) {
		u.homeWrites = 0
	}
	if from == p.home {
		u.streak, u.homeWroteAt, u.homeWrites = 0, at(now), min(u.homeWrites+1, busyWrites)
		return false
	}
	u.writer, u.writerAt, u.streak = from, at(now), min(u.streak+1, oldStreakWrites)
	calm := !u.contestedAt.within(oldIdleTime, now) && u.homeWrites < busyWrites
	alone := u.streak == oldStreakWrites && u.homeWrites == 0 && !u.contestedAt.within(oldStreakTime, now)
	return calm || alone
}

// originalRules adapts it to the model.
type originalRules struct {
	*original
	cluster *topology.Cluster
}

func (o originalRules) Ask(hash uint64, _ bool, now time.Duration) bool {
	return o.original.Ask(hash, now)
}

func (o originalRules) Arrived(hash uint64, _ topology.Region, _ Reason, now time.Duration) {
	o.original.Arrived(hash, now)
}

func (o originalRules) Visit(hash uint64, from topology.Region, now time.Duration) Reason {
	return followIf(o.original.Visit(hash, from, now))
}

func (o originalRules) Write(hash uint64, from topology.Region, now time.Duration) Reason {
	return followIf(o.original.Write(hash, from, now) && Worthwhile(o.cluster, o.home, from))
}
