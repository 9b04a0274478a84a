package watches

import (
	"maps"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	askInterval = 100 * time.Millisecond
	// missedAsks make a node silent, though others may hear it. They are counted, so that a pause blames nobody.
	missedAsks = 8
	// probeInterval is how often a silent node is asked, if there is nothing new to tell it.
	probeInterval = time.Second
)

// A link leads to one node, so that none holds up what is for another. It has one question under way, which serves
// all the attempts that came before it. One that goes unanswered is followed by a new one, which has all that it had.
type link struct {
	node topology.NodeID
	// known has the ids that the node is to know of. Those that it may not have the latest of are in changes, with the
	// serial of the first question that had that, or zero.
	known   map[uint64]bool
	changes map[uint64]uint64
	// base is the serial of the latest list that the node is known to have, or zero. No answer below floor counts.
	base, floor uint64
	attempts    []asked

	// news says that there is something that no question has had, and busy that the exchange lists it as that.
	news, busy bool
	// sent is the serial of the latest question, which was the misses'th in a row since one was answered.
	sent   uint64
	sentAt time.Duration
	misses int
	// silent nodes are not waited for until they have been heard again.
	silent bool
}

// asked is an attempt, with the serial of the first question that had it, or zero.
type asked struct {
	*attempt
	serial uint64
}

func (k *link) change(id uint64) {
	if k.changes[id], k.news = 0, true; len(k.changes) > MaxOpen {
		k.reset()
	}
}

// reset has the next question bring the whole list.
func (k *link) reset() {
	k.base, k.floor, k.news = 0, k.sent+1, true
	clear(k.changes)
}

// underWay reports whether the latest question still wants an answer.
func (k *link) underWay() bool { return k.sent >= k.floor }

func (k *link) idle() bool { return !k.news && !k.underWay() && !k.silent }

func (k *link) due(now time.Duration) bool {
	switch {
	case k.silent && !k.news && len(k.changes) == 0:
		return now-k.sentAt >= probeInterval
	case k.silent || k.underWay():
		return now-k.sentAt >= askInterval
	}
	return k.news
}

// hurry makes it due, if there is any cause to ask.
func (k *link) hurry() { k.sentAt -= askInterval }

// ask returns the next question. A node of format 7 needs the whole list each time, and no old loss, which it would take for new.
func (k *link) ask(l *Ledger, serial uint64, whole bool, now time.Duration) *Question {
	k.sent, k.sentAt, k.news, k.misses = serial, now, false, k.misses+1
	k.silent = k.silent || k.misses > missedAsks
	q, lostWithin := &Question{List: List{Run: l.self.run, Serial: k.sent}, Base: k.base}, Memory
	if whole {
		q.Base, lostWithin = 0, RefusalTime
	}
	if q.Base == 0 {
		q.Entries, _ = l.list(maps.Keys(k.known), lostWithin, now)
	} else {
		q.Entries, q.Ended = l.list(maps.Keys(k.changes), lostWithin, now)
	}
	for id, serial := range k.changes {
		if serial == 0 {
			k.changes[id] = k.sent
		}
	}
	k.attempts = slices.DeleteFunc(k.attempts, func(a asked) bool { return a.over })
	for i := range k.attempts[:min(len(k.attempts), MaxOpen)] {
		a := &k.attempts[i]
		if a.addTo(q); a.serial == 0 {
			a.serial = k.sent
		}
	}
	slices.Sort(q.Slots)
	slices.Sort(q.Unheard)
	q.Slots, q.Unheard = slices.Compact(q.Slots), slices.Compact(q.Unheard)
	return q
}

// take returns the attempts that an answer is for.
func (k *link) take(a *Answer) (answered []*attempt) {
	if a.Serial < k.floor || a.Serial > k.sent {
		return nil
	}
	if k.misses = 0; a.Behind {
		k.reset()
		return nil
	}
	had := func(serial uint64) bool { return serial != 0 && serial <= a.Serial }
	k.base, k.floor = a.Serial, a.Serial+1
	maps.DeleteFunc(k.changes, func(_, serial uint64) bool { return had(serial) })
	k.attempts = slices.DeleteFunc(k.attempts, func(w asked) bool {
		if had(w.serial) && !w.over {
			answered = append(answered, w.attempt)
		}
		k.news = k.news || w.serial == 0
		return had(w.serial)
	})
	return answered
}
