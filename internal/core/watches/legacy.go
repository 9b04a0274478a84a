package watches

import (
	"cmp"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// A Legacy is what a node knows of WATCHes that nobody will tell of again. It leaves that to the others as it stops,
// and gets theirs as it starts or gains a cell, so that neither a rolling restart nor a move forgets any.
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

// legacy has up to MaxOpen of each kind.
func (l *Ledger) legacy(now time.Duration) (all Legacy) {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := 0
	for run, o := range l.owners {
		list := List{Run: run, Serial: o.serial}
		for _, r := range o.records {
			if r.lost && len(all.Losses) < MaxOpen {
				r.loss.begin(now)
				all.Losses = append(all.Losses, Loss{r.aged(now - r.loss.since), run, r.loss.claim, r.loss.watchedClaim})
			} else if o.gateway && r.open && now-r.heardAt < Memory && count < MaxOpen {
				list.Entries, count = append(list.Entries, r.aged(now-r.heardAt)), count+1
			}
		}
		if o.gateway && len(all.Gateways) < MaxOpen { // even an empty one, as a node of v0.8.0 may have an earlier list
			all.Gateways = append(all.Gateways, list)
		}
	}
	return all
}

// inherit takes what is news in a legacy. Of a gateway's WATCHes it takes only those whose end it will hear of, and
// none if that has spoken for itself since this node last gained a cell.
func (l *Ledger) inherit(all Legacy, held *cells, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, list := range all.Gateways {
		o := l.ownerOf(list.Run)
		if o.gateway = true; o.serial == 0 {
			o.heardAt = now
		} else if o.heardAt >= held.gainedAt {
			continue
		}
		for _, e := range list.Entries {
			if o.records[e.ID] == nil && (!e.HasSlot || held.of(e.Slot).held) {
				l.note(o, e, now)
			}
		}
	}
	for _, s := range all.Losses {
		if s.Run == l.self.run {
			continue
		}
		r := l.recordOf(l.ownerOf(s.Run), s.Entry)
		l.set(r, r.open, true)
		r.Lost = r.Lost || s.Lost
		r.loss.begin(now - s.Age)
		r.loss.claim, r.loss.watchedClaim = cmp.Or(r.loss.claim, s.Claim), cmp.Or(r.loss.watchedClaim, s.WatchedClaim)
	}
}
