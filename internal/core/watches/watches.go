// Package watches finds the transactions that have been parted from their WATCH.
//
// Some clients send EXEC on whichever connection they have just then: a new one, or one to the node that their latest
// slot map names. Such a transaction looks like any that never had a WATCH. So a process tells the nodes of the
// partition's cell of such a client's WATCH before it answers, and asks them before it runs a transaction that came
// without one. They refer it to any other node that has an open WATCH there. See cells.go for when all nodes stand in.
//
// A WATCH is lost once its connection has ended or its node has fallen silent. Nothing says which transaction is its own.
// So all those on its partition are refused for a while, and if none comes by then, the next one is. A WATCH may also
// be lost without anyone's knowing: see doubts.go.
package watches

import (
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// RefusalTime is how long a lost WATCH has every transaction refused that could be its own. Valkey Cluster takes as
	// long to give up on a node.
	RefusalTime = 15 * time.Second
	// Memory is how long it waits for a first one.
	Memory = time.Hour
	// MaxOpen are as many as a process tells of.
	MaxOpen = 1 << 14
)

// A Key stands for a partition and a kind of client.
type Key uint64

// A Bucket stands for many keys, so that all fit in a message.
type Bucket uint16

const buckets = 1 << 14

// Bucket returns the key's.
func (k Key) Bucket() Bucket { return Bucket(k % buckets) }

// A Watch is one that this process has taken.
type Watch struct {
	Key  Key
	Slot topology.Slot
	// First is a digest of the keys that it began with. A transaction that starts with the same has been begun again.
	// One that starts with another may be going on without it.
	First uint64
	// Roams says that its client may send the transaction to another node, although the connection is sound.
	Roams bool
	// Abandoned reports whether its client has closed the connection, which the server may have yet to notice.
	Abandoned func() bool
	// Quiet returns how long ago its connection last had a request.
	Quiet func() time.Duration
}

// A record is what a ledger knows of a WATCH. It may be both open and lost, if its process was only taken for down.
type record struct {
	Entry
	owner *owner
	// watch is nil unless it is open in this process.
	watch *Watch
	// heardAt is when its connection last had a request, if that is at a gateway.
	heardAt    time.Duration
	open, lost bool

	loss, roaming suspicion
	doubt         doubt
}

// An owner is a run of some process.
type owner struct {
	run     uint64
	node    topology.NodeID
	gateway bool
	// serial is that of its latest list, if any. behind says that its WATCHes have since been taken for lost.
	serial uint64
	behind bool
	// heardAt is when that came. Until then, it is when a legacy named the run.
	heardAt    time.Duration
	records    map[uint64]*record
	open, lost int // of those
}

// A Ledger has what one process knows. Any goroutine may use it.
type Ledger struct {
	mu     sync.Mutex
	self   *owner
	lastID uint64
	// changed has the ids of its own that the exchange has yet to take.
	changed []uint64

	owners map[uint64]*owner // by run
	latest map[topology.NodeID]*owner
	byKey  map[Key]map[*record]bool
}

// NewLedger returns an empty one. A random number tells this run of the process from others.
func NewLedger(run uint64) *Ledger {
	l := &Ledger{owners: make(map[uint64]*owner), latest: make(map[topology.NodeID]*owner), byKey: make(map[Key]map[*record]bool)}
	l.self = l.ownerOf(run | 1)
	return l
}

func (l *Ledger) ownerOf(run uint64) *owner {
	if l.owners[run] == nil {
		l.owners[run] = &owner{run: run, records: make(map[uint64]*record)}
	}
	return l.owners[run]
}

// recordOf adds one if need be, which the caller must then set.
func (l *Ledger) recordOf(o *owner, e Entry) *record {
	r := o.records[e.ID]
	if r == nil {
		if r = (&record{Entry: e, owner: o}); l.byKey[e.Key] == nil {
			l.byKey[e.Key] = make(map[*record]bool)
		}
		o.records[e.ID], l.byKey[e.Key][r] = r, true
	}
	return r
}

// set removes a record that is neither open nor lost.
func (l *Ledger) set(r *record, open, lost bool) {
	count := func(n *int, was, is bool) {
		if is && !was {
			*n++
		} else if was && !is {
			*n--
		}
	}
	count(&r.owner.open, r.open, open)
	count(&r.owner.lost, r.lost, lost)
	if r.open, r.lost = open, lost; !lost {
		r.loss, r.Lost = suspicion{}, false
	}
	if r.owner == l.self {
		l.changed = append(l.changed, r.ID)
	}
	if !open && !lost {
		delete(r.owner.records, r.ID)
		if delete(l.byKey[r.Key], r); len(l.byKey[r.Key]) == 0 {
			delete(l.byKey, r.Key)
		}
	}
}

// Open notes a WATCH, and returns its id, or zero if there are too many.
func (l *Ledger) Open(w Watch) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.self.open >= MaxOpen {
		return 0
	}
	l.lastID++
	r := l.recordOf(l.self, Entry{ID: l.lastID, Key: w.Key, First: w.First, Slot: w.Slot, HasSlot: true})
	r.watch = &w
	l.set(r, true, false)
	return r.ID
}

// End notes that a WATCH has met its transaction, or that its client has given it up.
func (l *Ledger) End(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.self.records[id]; r != nil && r.open {
		l.set(r, false, false)
	}
}

// Claimed reports whether a transaction has been refused for the sake of an open WATCH.
func (l *Ledger) Claimed(id uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.self.records[id]
	return r != nil && r.open && r.roaming.claim != 0
}

// Lose notes that the transaction of a WATCH can come only on another connection.
func (l *Ledger) Lose(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.self.records[id]; r != nil && r.open {
		l.lose(r)
	}
}

// lose is for a WATCH whose connection has surely ended. It leaves it to the next sweep or claim to date the loss.
func (l *Ledger) lose(r *record) {
	l.set(r, false, true)
	r.Lost, r.watch = true, nil
}

// sweep forgets the losses that are over. If there are very many, none waits for a first transaction, and other
// processes' go first.
func (l *Ledger) sweep(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	total := 0
	for _, o := range l.owners {
		total += o.lost
	}
	for run, o := range l.owners {
		crowded, gone := o.lost > 4*MaxOpen || total > 4*MaxOpen && o != l.self, o.gateway && now-o.heardAt >= Memory
		if o.lost > 0 || gone {
			for _, r := range o.records {
				over := false
				if r.lost {
					r.loss.begin(now)
					over = now-r.loss.since >= Memory || now-r.loss.since >= 2*RefusalTime && crowded
				}
				if over || gone {
					l.set(r, r.open && !gone, r.lost && !over)
				}
			}
		}
		if len(o.records) == 0 && o != l.self && l.latest[o.node] != o && (gone || !o.gateway) {
			delete(l.owners, run)
		}
	}
}
