package watches

import "time"

// Only its client may know that a connection has ended, as when a proxy or a gateway has failed. But a client opens the
// next one only afterwards. So an open WATCH is in doubt for a connection that was opened since it was last heard from.
// Such a connection's transaction waits for the WATCH to be heard from or to end, and is refused if it does neither.
//
// Nobody can ask a gateway, or know that it has died. So it tells whenever a WATCH is heard from, and nodes answer for it.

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
