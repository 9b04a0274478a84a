package timing

import (
	"testing"
	"time"
)

func TestTheLadderKeepsThePromises(t *testing.T) {
	for claim, holds := range map[string]bool{
		"a lease ends before the loyalty that it rests on": LeaderLease < Shorten(Loyalty),
		"a follower campaigns only once it may vote":       Loyalty <= Election,
		"a failover costs no lane":                         Failover+2*Beacon < Shorten(LaneLease),
		"a read is never 2 s old":                          Staleness < Shorten(2*time.Second),
		"a write can be held until reads have it":          Staleness < Shorten(Call),
		"every request is answered within 1.8 s":           Call < Shorten(1800*time.Millisecond),
	} {
		if !holds {
			t.Errorf("it is not true that %s", claim)
		}
	}
}
