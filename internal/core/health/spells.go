package health

import (
	"math/bits"

	"github.com/homestead-db/homestead/internal/core/balance"
)

// These count windows.
const (
	// A spell is over after calmWindows without starvation.
	calmWindows = 4
	// A spell that ends within briefWindows is over before a node's leads could have left and come back.
	briefWindows = 20
	// waryWindows is how long a node whose leads have left in such a spell expects the next to be brief too.
	waryWindows = 600
)

// spells remember when a node was short of processor time.
type spells struct {
	troubled uint64 // a bit for each window, the newest lowest
	// The present spell has had length windows of starvation, and the last was calm windows ago.
	length, calm int
	flights      int64 // as it began
	wary         int   // windows to go
}

func (s *spells) note(starved, saturated bool, flights int64) {
	if s.troubled <<= 1; starved || saturated {
		s.troubled |= 1
	}
	if s.wary, s.calm = max(s.wary-1, 0), s.calm+1; starved {
		s.length, s.calm = s.length+1, 0
	} else if s.length > 0 && s.calm == calmWindows {
		if flights > s.flights && s.length < briefWindows {
			s.wary = waryWindows
		}
		s.length, s.flights = 0, flights
	}
}

func (s *spells) trouble() balance.Percent {
	return balance.Percent(bits.OnesCount64(s.troubled)) * 100 / 64
}

func (s *spells) passing() bool { return s.wary > 0 && s.length < briefWindows }
