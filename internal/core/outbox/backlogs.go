package outbox

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/data/event"
)

// Nothing else bounds a receiver's backlog, so the shard refuses clients' new sends to one that is far behind. Only the
// courier knows of that, and any region may be a sender's home. So the courier names them in the log, and goes on doing
// so for as long as it lasts. No promise rests on it.

// farBehind is the cause of that refusal.
const farBehind = call.Overload + "the receiver of a send is far behind with earlier ones"

const (
	// A receiver is far behind if more than a parcel of its sends are left in the store, the oldest has
	// waited for farTime, and they would take as long again to deliver.
	farTime = 10 * time.Second
	// They are named every namingInterval, which counts for namingTime.
	namingInterval, namingTime = time.Second, 3 * time.Second
	mostNamed                  = 256
)

// backlogs are the receivers that the log has last named.
type backlogs struct {
	named map[string]bool
	until time.Duration
}

func (b *backlogs) hear(e *event.Event, now time.Duration) {
	var receivers event.Receivers
	if event.Decode(e.Body, &receivers) != nil {
		return
	}
	b.named, b.until = map[string]bool{}, now+namingTime
	for _, name := range receivers {
		b.named[string(name)] = true
	}
}

func (b *backlogs) any(now time.Duration) bool { return len(b.named) > 0 && now < b.until }

// RefusesSends returns a cause if some events have a send to a receiver that is far behind.
func (r *Relay) RefusesSends(events []byte) (cause string) {
	if !r.backlogs.any(r.env.Now()) {
		return ""
	}
	for e := range event.All(events) {
		var s event.Send
		if e.Kind == event.Sent && event.Decode(e.Body, &s) == nil && r.backlogs.named[string(s.To)] {
			return farBehind
		}
	}
	return ""
}

func (c *courier) nameBacklogs(now time.Duration, date clock.Date) {
	if now < c.nameAt || len(c.ownLines) == 0 && !c.backlogs.any(now) {
		return
	}
	c.nameAt = now + namingInterval
	var receivers event.Receivers
	for _, l := range c.lines()[len(c.routes):] {
		waited := date.Earliest - time.Duration(l.oldestMillis)*time.Millisecond
		if l.left > max(parcelSends, int(l.lately)) && waited > farTime && len(receivers) < mostNamed {
			receivers = append(receivers, []byte(l.receiver))
		}
		l.lately *= 1 - namingInterval.Seconds()/farTime.Seconds()
	}
	if len(receivers) > 0 || c.backlogs.any(now) {
		c.call(c.advanceCall(&event.Progress{Sends: true}, event.Encode(&receivers)), func(resp.Value, error) {})
	}
}
