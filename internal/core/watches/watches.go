// Package watches finds the transactions that have been parted from their WATCH.
//
// Some clients send EXEC on whichever connection they have just then: a new one, or one to the node that their latest
// slot map names. Such a transaction looks like any that never had a WATCH. So a node tells its region's other nodes of
// such a client's WATCH before it answers, and asks them before it runs a transaction that came without one.
//
// A WATCH is lost once its connection has ended or its node has fallen silent. Nothing says which transaction is its own.
// So all those on its partition are refused for a while, and if none comes by then, the next one is. A WATCH may also
// be lost without anyone's knowing: see doubts.go.
package watches

import (
	"maps"
	"slices"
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
	// MaxOpen are as many as a node tells of.
	MaxOpen = 1 << 14
)

// A Key stands for a partition and a kind of client.
type Key uint64

// A Bucket stands for many keys, so that all fit in a message.
type Bucket uint16

const buckets = 1 << 14

// Bucket returns the key's.
func (k Key) Bucket() Bucket { return Bucket(k % buckets) }

// A Watch is one that this node has taken.
type Watch struct {
	Key Key
	// First is a digest of the keys that it began with. A transaction that starts with the same has been begun again.
	// One that starts with another may be going on without it.
	First uint64
	// Roams says that its client may send the transaction to another node, although the connection is sound.
	Roams bool
	// Abandoned reports whether its client has closed the connection, which the server may have yet to notice.
	Abandoned func() bool
	// Quiet returns how long ago its connection last had a request.
	Quiet func() time.Duration

	suspicion
	doubt doubt
}

// A suspicion says which transactions are refused for the sake of a WATCH.
type suspicion struct {
	begun bool
	since time.Duration
	// These are the ids of the first that it has met without a WATCH of its own, and with one.
	claim, watchedClaim uint64
}

func (s *suspicion) begin(now time.Duration) {
	if !s.begun {
		s.begun, s.since = true, now
	}
}

// A loss is a lost WATCH.
type loss struct {
	Entry
	suspicion
}

// A Ledger has what one process knows. Any goroutine may use it.
type Ledger struct {
	mu      sync.Mutex
	run     uint64
	lastID  uint64
	open    map[uint64]*Watch
	changed bool // since the others were last told
	told    uint64
	// others has each node's latest list. Its entries are gone if they have been lost.
	others map[topology.NodeID]List
	lost   map[uint64]map[uint64]*loss // by run and id
	count  int                         // of those

	gateways map[uint64]gateway // by run
}

// NewLedger returns an empty one. A random number tells this run of the process from others.
func NewLedger(run uint64) *Ledger {
	return &Ledger{
		run: run | 1, open: make(map[uint64]*Watch),
		others: make(map[topology.NodeID]List), lost: make(map[uint64]map[uint64]*loss), gateways: make(map[uint64]gateway),
	}
}

// Open notes a WATCH, and returns its id, or zero if there are too many.
func (l *Ledger) Open(w Watch) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open) >= MaxOpen {
		return 0
	}
	l.lastID++
	l.open[l.lastID], l.changed = &w, true
	return l.lastID
}

// End notes that a WATCH has met its transaction, or that its client has given it up.
func (l *Ledger) End(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, id)
	l.changed = true
}

// Claimed reports whether a transaction has been refused for the sake of an open WATCH.
func (l *Ledger) Claimed(id uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open[id] != nil && l.open[id].claim != 0
}

// Lose notes that the transaction of a WATCH can come only on another connection.
func (l *Ledger) Lose(id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loseOwn(id)
}

func (l *Ledger) loseOwn(id uint64) {
	if w := l.open[id]; w != nil {
		delete(l.open, id)
		l.lose(l.run, Entry{ID: id, Key: w.Key, First: w.First, Lost: true})
		l.changed = true
	}
}

// lose leaves it to the next sweep or claim to date the loss.
func (l *Ledger) lose(run uint64, e Entry) {
	if l.lost[run] == nil {
		l.lost[run] = make(map[uint64]*loss)
	}
	if l.lost[run][e.ID] == nil {
		l.lost[run][e.ID] = &loss{Entry: e}
		l.count++
	}
}

func (l *Ledger) forget(run uint64, over func(*loss) bool) {
	losses := l.lost[run]
	l.count -= len(losses)
	maps.DeleteFunc(losses, func(_ uint64, s *loss) bool { return over(s) })
	if l.count += len(losses); len(losses) == 0 {
		delete(l.lost, run)
	}
}

// sweep forgets the losses that are over. If there are very many, none waits for a first transaction, and other
// processes' go first.
func (l *Ledger) sweep(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweepGateways(now)
	total := l.count
	for run, losses := range l.lost {
		crowded := len(losses) > 4*MaxOpen || total > 4*MaxOpen && run != l.run
		l.forget(run, func(s *loss) bool {
			s.begin(now)
			if run == l.run && now-s.since >= RefusalTime && now-s.since < 2*RefusalTime {
				l.changed = true // as it has left the list
			}
			return now-s.since >= Memory || now-s.since >= 2*RefusalTime && crowded
		})
	}
}

// list returns what to tell the others. It has the latest losses too, in case this node is about to stop.
func (l *Ledger) list(now time.Duration) List {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.told, l.changed = l.told+1, false
	list := List{Run: l.run, Serial: l.told}
	for id, w := range l.open {
		list.Entries = append(list.Entries, Entry{ID: id, Key: w.Key, First: w.First, Age: w.Quiet()})
	}
	for _, s := range l.lost[l.run] {
		if s.begin(now); now-s.since < RefusalTime && len(list.Entries) < MaxOpen {
			list.Entries = append(list.Entries, s.Entry)
		}
	}
	return list
}

func (l *Ledger) hasNews() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.changed
}

// hear takes a node's list, unless it has a later one.
func (l *Ledger) hear(from topology.NodeID, list List) {
	l.loseUnless(from, list.Run)
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.others[from]; old.Run == list.Run && old.Serial > list.Serial {
		return
	}
	for _, e := range list.Entries {
		if e.Lost { // and is remembered here too, as that node may fail before the transaction comes
			l.lose(list.Run, e)
			l.lost[list.Run][e.ID].Lost = true
		}
	}
	if l.others[from] = list; l.lost[list.Run] != nil { // if it was only taken for down, it knows which have ended
		listed := make(map[uint64]bool)
		for _, e := range list.Entries {
			listed[e.ID] = true
		}
		l.forget(list.Run, func(s *loss) bool { return !s.Lost && !listed[s.ID] })
	}
}

// loseUnless takes all that a node has told of for lost, unless that was in the given run.
func (l *Ledger) loseUnless(node topology.NodeID, run uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if list := l.others[node]; list.Run != run && len(list.Entries) > 0 {
		for _, e := range list.Entries {
			l.lose(list.Run, e)
		}
		list.Entries = nil
		l.others[node] = list
	}
}

// loseClaimed takes for lost what some nodes have told of, in the keys of some claims.
func (l *Ledger) loseClaimed(nodes []topology.NodeID, claims []Claim) {
	if len(nodes) == 0 {
		return
	}
	claimed := make(map[Key]bool)
	for _, claim := range claims {
		claimed[claim.Key] = true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range nodes {
		for _, e := range l.others[id].Entries {
			if claimed[e.Key] {
				l.lose(l.others[id].Run, e)
			}
		}
	}
}

// suspects returns the buckets in which a claim could be met, if its sender does not hear some nodes.
func (l *Ledger) suspects(unheard []topology.NodeID, now time.Duration) (all []Bucket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range unheard {
		for _, e := range l.others[id].Entries {
			all = append(all, e.Key.Bucket())
		}
	}
	for _, w := range l.open {
		all = append(all, w.Key.Bucket())
	}
	for _, g := range l.gateways {
		for _, e := range g.open {
			all = append(all, e.Key.Bucket())
		}
	}
	for _, losses := range l.lost {
		for _, s := range losses {
			if s.claim == 0 || now-s.since < RefusalTime {
				all = append(all, s.Key.Bucket())
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// tellers returns the nodes with which some WATCH would be lost.
func (l *Ledger) tellers() (nodes []topology.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, list := range l.others {
		if len(list.Entries) > 0 {
			nodes = append(nodes, id)
		}
	}
	return nodes
}
