package watches

import (
	"maps"
	"time"
)

// Only its client may know that a connection has ended, as when a proxy or a gateway has failed. But a client opens the
// next one only afterwards. So an open WATCH is in doubt for a connection that was opened since it was last heard from.
// Such a connection's transaction waits for the WATCH to be heard from or to end, and is refused if it does neither.

// DoubtTime is how long that wait lasts. It leaves the request the time to start.
const DoubtTime = 750 * time.Millisecond

// A doubt is a suspicion that ends when the WATCH is heard from.
type doubt struct{ suspicion }

// raise returns the suspicion of a WATCH that has been quiet for some time.
func (d *doubt) raise(quiet, now time.Duration) *suspicion {
	if quiet < now-d.since {
		d.suspicion = suspicion{}
	}
	return &d.suspicion
}

// A gateway tells the nodes of its WATCHes, but nobody can ask it or know that it has died. So they answer for it.
type gateway struct {
	serial  uint64
	heardAt time.Duration
	open    []Entry
	doubts  map[uint64]*doubt // by id
}

// hearGateway takes a gateway's list, unless it has a later one.
func (l *Ledger) hearGateway(list List, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.gateways[list.Run]
	if old.serial >= list.Serial {
		return
	}
	g := gateway{serial: list.Serial, heardAt: now, doubts: make(map[uint64]*doubt)}
	for _, e := range list.Entries {
		if e.Lost {
			l.lose(list.Run, e)
			continue
		}
		if g.open, g.doubts[e.ID] = append(g.open, e), old.doubts[e.ID]; g.doubts[e.ID] == nil {
			g.doubts[e.ID] = new(doubt)
		}
	}
	l.gateways[list.Run] = g
}

// heardWithin reports whether any open WATCH has been heard from so lately.
func (l *Ledger) heardWithin(span time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.open {
		if w.Quiet() < span {
			return true
		}
	}
	return false
}

func (l *Ledger) sweepGateways(now time.Duration) {
	maps.DeleteFunc(l.gateways, func(_ uint64, g gateway) bool { return now-g.heardAt >= Memory })
}
