package watches

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Legacy is what a node knows of WATCHes that nobody will tell of again. It leaves that to the others as it stops,
// and gets theirs as it starts, so that a rolling restart forgets none.
type Legacy struct {
	Losses []Loss
	// Gateways has their latest lists, as any of them may have died.
	Gateways []List
}

// A Loss is a lost WATCH of some run. Its Age is the time since it was lost.
type Loss struct {
	Entry
	Run                 uint64
	Claim, WatchedClaim uint64
}

// Code implements wire.Value.
func (m *Legacy) Code(c *wire.Codec) {
	wire.Slice(c, &m.Losses, MaxOpen, func(s *Loss, c *wire.Codec) {
		s.Code(c)
		wire.Fixed(c, &s.Run)
		wire.Int(c, &s.Claim)
		wire.Int(c, &s.WatchedClaim)
	})
	wire.Slice(c, &m.Gateways, MaxOpen, (*List).Code)
}

// bequeath returns the legacy for a node that has started. That lacks this one's list too, which the next round tells.
func (l *Ledger) bequeath(now time.Duration) Legacy {
	l.mu.Lock()
	l.changed = true
	l.mu.Unlock()
	return l.legacy(now)
}

// legacy has up to MaxOpen of each kind.
func (l *Ledger) legacy(now time.Duration) (all Legacy) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for run, losses := range l.lost {
		for _, s := range losses {
			if s.begin(now); len(all.Losses) < MaxOpen {
				e := s.Entry
				e.Age = now - s.since
				all.Losses = append(all.Losses, Loss{e, run, s.claim, s.watchedClaim})
			}
		}
	}
	count := 0
	for run, g := range l.gateways {
		list := List{Run: run, Serial: g.serial}
		for _, e := range g.open {
			if e.Age += now - g.heardAt; e.Age < Memory && count < MaxOpen {
				list.Entries, count = append(list.Entries, e), count+1
			}
		}
		if len(all.Gateways) < MaxOpen { // even an empty one, as another node may have an earlier list
			all.Gateways = append(all.Gateways, list)
		}
	}
	return all
}

// inherit takes what is news in a legacy.
func (l *Ledger) inherit(all Legacy, now time.Duration) {
	for _, list := range all.Gateways {
		l.hearGateway(list, now)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range all.Losses {
		if s.Run != l.run && l.lost[s.Run][s.ID] == nil {
			l.lose(s.Run, s.Entry)
			l.lost[s.Run][s.ID].suspicion = suspicion{true, now - s.Age, s.Claim, s.WatchedClaim}
		}
	}
}
