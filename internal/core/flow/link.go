package flow

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// copyQueue is the delay that a copy may add to the writes that share its link.
	copyQueue = 10 * time.Millisecond
	// localQueue is the same within a region. Its network is fast enough that a delay is
	// more likely to be a busy node's, and a cell that is short of a replica is in more danger.
	localQueue = 50 * time.Millisecond
	// fetchQueue is the least that fetches may. A lane has one under way at a time, so
	// it can only outrun its writes if a batch may take longer than the trip does.
	fetchQueue = 50 * time.Millisecond

	// A window starts small enough for the slowest link, and stays within so many of
	// the units that memory is budgeted in.
	initialCopyBytes, copyChunks     = 32 << 10, 4
	initialFetchBytes, windowBatches = 64 << 10, 16
	// FetchBatches is the most that one fetch may bring as its share of the window.
	FetchBatches = 4
	// MostFetchBytes takes its place for a lane that is written faster than that, while the link has room to spare.
	MostFetchBytes = 8 << 20

	// A copy is brief if it ends within briefTime, never fills the link, and its last answer is within briefQueue of the
	// link's round trip. It was then held back by round trips, and not by the link. Each earns one more turn, up to maxTurns.
	briefTime, briefQueue = 2 * time.Second, 3 * copyQueue
	maxTurns              = 8
	// localTurns need no earning. One copy within a region leaves the disk idle while it works on its keys.
	localTurns = 3

	// claimTime is how long a claim lasts unless it is made again.
	claimTime = time.Second
	// wantTime is the same for a place in a queue.
	wantTime = 100 * time.Millisecond
)

// A Link is one node's use of the way from a region, which may be its own. The node
// copies one shard over it at a time, or several within its region or while copies are brief, and its
// lanes queue for room to fetch entries.
type Link struct {
	// Copies and Fetches are the windows for each.
	Copies, Fetches Window
	// Pace is shared by all of the node's links.
	Pace *Pace

	fetchBytes int // the most for one
	leastTurns int
	rtt        time.Duration

	mu                sync.Mutex // as a node's cells run side by side
	copying, fetching claims
	wantedUntil       time.Duration
	granted           bool // by the coordinator
	// extraTurns have been earned by brief copies, the last at earnedAt.
	extraTurns int
	earnedAt   time.Duration
}

// A Permit is a cell's share of a link. It lapses if its cell forgets it.
type Permit struct{ term *claim }

// A claim is the part of a Claim that other cells see.
type claim struct{ until atomic.Int64 }

// Release gives the share up.
func (c *Permit) Release() {
	if c.term != nil {
		c.term.until.Store(0)
	}
}

// claims are in the order in which they were made.
type claims []*claim

func (cs *claims) live(now time.Duration) claims {
	*cs = slices.DeleteFunc(*cs, func(c *claim) bool { return int64(now) >= c.until.Load() })
	return *cs
}

func (cs *claims) renew(c *Permit, until, now time.Duration) {
	if c.term == nil {
		c.term = new(claim)
	}
	if !slices.Contains(cs.live(now), c.term) {
		*cs = append(*cs, c.term)
	}
	c.term.until.Store(int64(until))
}

// MayCopy asks for the turn to begin a copy, and reports whether it has come. Two cells that ask
// in the same instant may both be told so, which only slows their copies.
func (l *Link) MayCopy(now time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wantedUntil = now + wantTime
	return l.granted && len(l.copying.live(now)) < max(l.leastTurns, 1+l.earned(now))
}

func (l *Link) earned(now time.Duration) (turns int) {
	if now-l.earnedAt > briefTime {
		return 0
	}
	return l.extraTurns
}

// Copied notes the end of a copy, and how long it took. While copies are brief, their number doubles in each round.
func (l *Link) Copied(took, now time.Duration) {
	brief := took < briefTime && l.Copies.unhindered(now-took, l.rtt+briefQueue)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.extraTurns, l.earnedAt = min(l.earned(now)+1, maxTurns-1), now; !brief {
		l.extraTurns = 0
	}
}

func (l *Link) use(now time.Duration) (wanted, copying, brief bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now < l.wantedUntil, len(l.copying.live(now)) > 0, l.earned(now) > 0
}

func (l *Link) grant(granted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.granted = granted
}

// Copy keeps other copies from beginning, for as long as it is called at every tick.
func (l *Link) Copy(c *Permit, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.copying.renew(c, now+claimTime, now)
}

// Fetch queues for a share of the window of fetches, and returns its size. That lasts until
// the claim is released or the timeout has passed. If there are too many lanes for each to
// have one it may return zero, and the caller keeps its place by calling at every tick.
func (l *Link) Fetch(c *Permit, timeout, now time.Duration) (bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fetching.renew(c, now+wantTime, now)
	window := l.Fetches.Bytes(now)
	share := min(max(window/len(l.fetching), minBytes), l.fetchBytes)
	if slices.Index(l.fetching, c.term)*share >= window {
		return 0
	}
	c.term.until.Store(int64(now + timeout))
	return share
}
