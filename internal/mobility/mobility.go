// Package mobility decides when a partition's home should follow its user.
//
// A move costs one log entry, so the policy is eager: an idle partition moves on
// a visitor's first read, and a calm one on the first write. What it guards
// against is thrashing. A partition that two regions both use stays where it is
// until one of them falls silent.
//
// The policy remembers a fixed number of partitions, by hash. Forgetting one
// can only cause a needless move, or delay a useful one.
package mobility

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/topology"
)

const (
	// idleTime without use frees a partition to move.
	idleTime = 10 * time.Second
	// A visitor who makes streakWrites in a row, while nobody else has written
	// for streakTime, gets even a contested partition.
	streakWrites = 3
	streakTime   = 2 * time.Second
	// busyWrites at home, no more than streakTime apart, mark a partition that is
	// not to be taken away by one write from elsewhere.
	busyWrites = 8
	// askInterval is how often a region asks for a partition that it reads.
	askInterval = 3 * time.Second

	// readTick is the unit of the times in the table of reads.
	readTick = 1 << 28 * time.Nanosecond
)

// A Policy serves one cell's leader. Read and Ask may be called from any
// goroutine, and the rest from only one.
type Policy struct {
	home    topology.Region
	started time.Duration
	// reads holds a fingerprint and a time, 16 bits each: of the last read of a
	// partition that is homed here, or the last request for one that is not.
	reads []atomic.Uint32
	uses  []use
}

// use is what the home remembers of a partition. Times are in moments.
type use struct {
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

// moment is a time in milliseconds that wraps around. Zero is never.
type moment uint32

func at(now time.Duration) moment { return moment(now.Milliseconds()) | 1 }

func (m moment) within(d, now time.Duration) bool {
	return m != 0 && time.Duration(at(now)-m)*time.Millisecond < d
}

// New returns a policy for a cell in the home region. It remembers size
// partitions, which must be a power of two.
func New(home topology.Region, now time.Duration, size int) *Policy {
	return &Policy{home: home, started: now, reads: make([]atomic.Uint32, size), uses: make([]use, size)}
}

// Worthwhile reports whether a visitor's writes would be confirmed sooner with
// the home in their own region. They already are if the home is the region that
// would be their partner.
func Worthwhile(cluster *topology.Cluster, home, visitor topology.Region) bool {
	for other, rtt := range cluster.RTT[visitor] {
		if topology.Region(other) != visitor && rtt < cluster.RTT[visitor][home] {
			return true
		}
	}
	return false
}

func (p *Policy) index(hash uint64) (int, uint16) {
	return int(hash>>16) & (len(p.uses) - 1), uint16(hash>>48) | 1
}

// readWithin reports whether the table of reads has a partition from within d.
func (p *Policy) readWithin(hash uint64, d, now time.Duration) bool {
	i, fingerprint := p.index(hash)
	entry := p.reads[i].Load()
	return uint16(entry>>16) == fingerprint && time.Duration(uint16(now/readTick)-uint16(entry))*readTick < d
}

// Read notes a read of a partition that is homed here.
func (p *Policy) Read(hash uint64, now time.Duration) {
	i, fingerprint := p.index(hash)
	if entry := uint32(fingerprint)<<16 | uint32(uint16(now/readTick)); p.reads[i].Load() != entry {
		p.reads[i].Store(entry)
	}
}

// Ask notes a read of a partition that is homed elsewhere, and reports whether
// to tell its home.
func (p *Policy) Ask(hash uint64, now time.Duration) bool {
	if p.readWithin(hash, askInterval, now) {
		return false
	}
	p.Read(hash, now)
	return true
}

func (p *Policy) use(hash uint64) *use {
	i, fingerprint := p.index(hash)
	if p.uses[i].fingerprint != fingerprint {
		p.uses[i] = use{fingerprint: fingerprint}
	}
	return &p.uses[i]
}

// Arrived notes that a partition has just moved here.
func (p *Policy) Arrived(hash uint64, now time.Duration) {
	u := p.use(hash)
	*u = use{fingerprint: u.fingerprint, contestedAt: at(now)}
}

// Visit notes that another region reads a partition that is homed here, and
// reports whether the partition should move there.
func (p *Policy) Visit(hash uint64, from topology.Region, now time.Duration) bool {
	u := p.use(hash)
	if u.reader != from && u.readerAt.within(idleTime, now) {
		u.reader, u.readerAt = p.home, at(now) // read from several places, so from none in particular
		return false
	}
	u.reader, u.readerAt = from, at(now)
	used := p.readWithin(hash, idleTime, now) || u.homeWroteAt.within(idleTime, now) ||
		u.contestedAt.within(idleTime, now) || u.writer != from && u.writerAt.within(idleTime, now)
	return !used && now-p.started >= idleTime
}

// Write notes a write to a partition that is homed here, and reports whether
// the partition should move to the writer.
func (p *Policy) Write(hash uint64, from topology.Region, now time.Duration) bool {
	u := p.use(hash)
	if u.streak > 0 && u.writer != from && u.writerAt.within(idleTime, now) {
		u.contestedAt = at(now)
	}
	if u.writer != from {
		u.streak = 0
	}
	if !u.homeWroteAt.within(streakTime, now) {
		u.homeWrites = 0
	}
	if from == p.home {
		u.streak, u.homeWroteAt, u.homeWrites = 0, at(now), min(u.homeWrites+1, busyWrites)
		return false
	}
	u.writer, u.writerAt, u.streak = from, at(now), min(u.streak+1, streakWrites)
	calm := !u.contestedAt.within(idleTime, now) && u.homeWrites < busyWrites
	alone := u.streak == streakWrites && u.homeWrites == 0 && !u.contestedAt.within(streakTime, now)
	return calm || alone
}
