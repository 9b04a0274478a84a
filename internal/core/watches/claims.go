package watches

import (
	"slices"
	"time"
)

// A Claim asks whether a transaction may be that of some WATCH.
type Claim struct {
	Entry
	// Opening says that it is the first on its connection.
	Opening bool
}

// mayFollow reports whether the transaction could be the rest of one that began with some WATCH of its key.
func (c *Claim) mayFollow(first uint64) bool { return c.First == 0 || c.First != first }

// candidates are the WATCHes of one key.
type candidates struct {
	roaming []*Watch
	lost    []*loss
	open    []openWatch
}

type openWatch struct {
	first uint64
	quiet time.Duration
	*doubt
}

// judge returns the ids of the claims that meet a WATCH, and of those that meet one in doubt. Asking again changes nothing.
func (l *Ledger) judge(claims []Claim, fromAfar bool, now time.Duration) (met, doubted []uint64) {
	if len(claims) == 0 {
		return nil, nil
	}
	byKey := make(map[Key]*candidates)
	for _, claim := range claims {
		byKey[claim.Key] = new(candidates)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gather(byKey, fromAfar, now)
	for _, claim := range claims {
		if c := byKey[claim.Key]; c.meet(claim, now) {
			met = append(met, claim.ID)
		} else if c.doubt(claim, now) {
			doubted = append(doubted, claim.ID)
		}
	}
	return met, doubted
}

// gather finds the candidates of some keys, in one pass over the ledger.
func (l *Ledger) gather(byKey map[Key]*candidates, fromAfar bool, now time.Duration) {
	for id, w := range l.open {
		switch c := byKey[w.Key]; {
		case c == nil:
		case w.Abandoned():
			l.loseOwn(id)
		default:
			if c.open = append(c.open, openWatch{w.First, w.Quiet(), &w.doubt}); w.Roams && fromAfar {
				c.roaming = append(c.roaming, w)
			}
		}
	}
	for _, g := range l.gateways {
		for _, e := range g.open {
			if c := byKey[e.Key]; c != nil {
				c.open = append(c.open, openWatch{e.First, e.Age + now - g.heardAt, g.doubts[e.ID]})
			}
		}
	}
	for _, losses := range l.lost {
		for _, s := range losses {
			if c := byKey[s.Key]; c != nil {
				c.lost = append(c.lost, s)
			}
		}
	}
}

func (c *candidates) meet(claim Claim, now time.Duration) (met bool) {
	var all []*suspicion
	for _, w := range c.roaming {
		if claim.First == 0 { // as a further WATCH is redirected here
			all = append(all, &w.suspicion)
		}
	}
	for _, s := range c.lost {
		if s.begin(now); claim.mayFollow(s.First) {
			all, met = append(all, &s.suspicion), met || claim.Opening && replaces(claim.Age, now-s.since)
		}
	}
	return refuses(all, claim, now) || met
}

// replaces reports whether a connection of some age may have been opened in place of one that was lost some time ago.
func replaces(age, lostFor time.Duration) bool { return (lostFor - age).Abs() < RefusalTime }

func (c *candidates) doubt(claim Claim, now time.Duration) (doubted bool) {
	var all []*suspicion
	for _, w := range c.open {
		if claim.mayFollow(w.first) && w.quiet >= claim.Age {
			s := w.raise(w.quiet, now)
			all, doubted = append(all, s), doubted || claim.Opening && claim.Age > now-s.since-RefusalTime
		}
	}
	return refuses(all, claim, now) || doubted
}

// refuses reports whether any of some suspicions stands in a transaction's way.
func refuses(all []*suspicion, claim Claim, now time.Duration) bool {
	place := func(s *suspicion) *uint64 {
		if claim.First != 0 {
			return &s.watchedClaim
		}
		return &s.claim
	}
	met := slices.ContainsFunc(all, func(s *suspicion) bool { return *place(s) == claim.ID })
	recent := false
	for _, s := range all {
		if s.begin(now); !met && *place(s) == 0 {
			*place(s), met = claim.ID, true
		}
		recent = recent || now-s.since < RefusalTime
	}
	return met || recent
}
