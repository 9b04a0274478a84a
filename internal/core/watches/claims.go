package watches

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A Claim asks whether a transaction may be that of some WATCH.
type Claim struct {
	Entry
	// Opening says that it is the first on its connection.
	Opening bool
}

// mayFollow reports whether the transaction could be the rest of one that began with some WATCH of its key.
func (c *Claim) mayFollow(first uint64) bool { return c.First == 0 || c.First != first }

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

// candidates are the WATCHes of one key.
type candidates struct {
	roaming, lost []*record
	// open are those whose silence this ledger can judge, and elsewhere those that their own nodes must.
	open      []openWatch
	elsewhere []*record
}

type openWatch struct {
	first uint64
	quiet time.Duration
	*doubt
}

// judge adds to an answer what it makes of some claims. Asking again changes nothing.
func (l *Ledger) judge(a *Answer, claims []Claim, unheard []topology.NodeID, fromAfar bool, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	byKey := make(map[Key]*candidates)
	for _, claim := range claims {
		c := byKey[claim.Key]
		if c == nil {
			c = l.gather(claim.Key, unheard, fromAfar, now)
			byKey[claim.Key] = c
		}
		if c.meet(claim, now) {
			a.Met = append(a.Met, claim.ID)
			continue
		}
		if c.doubt(claim, now) {
			a.Doubted = append(a.Doubted, claim.ID)
		}
		a.Referrals = append(a.Referrals, c.referrals(claim)...)
	}
}

// gather takes for lost what is open at the nodes that the asker does not hear.
func (l *Ledger) gather(key Key, unheard []topology.NodeID, fromAfar bool, now time.Duration) *candidates {
	c := new(candidates)
	for r := range l.byKey[key] {
		switch w := r.watch; {
		case !r.open:
		case w != nil && w.Abandoned():
			l.lose(r)
		case w != nil:
			if c.open = append(c.open, openWatch{r.First, w.Quiet(), &r.doubt}); w.Roams && fromAfar {
				c.roaming = append(c.roaming, r)
			}
		case r.owner.gateway:
			c.open = append(c.open, openWatch{r.First, now - r.heardAt, &r.doubt})
		case slices.Contains(unheard, r.owner.node):
			l.set(r, true, true)
		default:
			c.elsewhere = append(c.elsewhere, r)
		}
		if r.lost {
			c.lost = append(c.lost, r)
		}
	}
	return c
}

func (c *candidates) referrals(claim Claim) (all []Referral) {
	for _, r := range c.elsewhere {
		if to := (Referral{claim.ID, r.owner.node, r.owner.run}); claim.mayFollow(r.First) && !slices.Contains(all, to) {
			all = append(all, to)
		}
	}
	slices.SortFunc(all, Referral.compare)
	return all
}

func (c *candidates) meet(claim Claim, now time.Duration) (met bool) {
	var all []*suspicion
	for _, r := range c.roaming {
		if claim.First == 0 { // as a further WATCH is redirected here
			all = append(all, &r.roaming)
		}
	}
	for _, r := range c.lost {
		if r.loss.begin(now); claim.mayFollow(r.First) {
			all, met = append(all, &r.loss), met || claim.Opening && replaces(claim.Age, now-r.loss.since)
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

// suspects returns the buckets in which a claim could be met, among some slots or else all.
func (l *Ledger) suspects(among []topology.SlotRange, now time.Duration) (all []Bucket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, records := range l.byKey {
		for r := range records {
			has := func(slots topology.SlotRange) bool { return slots.Has(r.Slot) }
			if (r.open || r.loss.claim == 0 || now-r.loss.since < RefusalTime) && (len(among) == 0 || !r.HasSlot || slices.ContainsFunc(among, has)) {
				all = append(all, key.Bucket())
				break
			}
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
