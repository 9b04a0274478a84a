package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/published"
	"github.com/homestead-db/homestead/internal/core/wait"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A bounded read that asks whether blocked clients can be served lingers while the answer is no. It is read
// again whenever its slot is written, and is answered before its deadline in any case. Its sender then
// asks again, so nothing rests on its being woken. A published.Reader's lingers likewise, until there is a message.

// lingerMargin leaves the last reading time for a load, or for a wait for the local copy.
const lingerMargin = 400 * time.Millisecond

type lingering struct {
	count     int // they have a tally of their own, lest they crowd other calls out
	bySlot    map[topology.Slot]*wait.Event[*Request]
	published wait.Event[*Request]
}

// finishRead ends a request that the local copy has answered, unless that is to linger.
func (f *Forwarder) finishRead(r *Request, now time.Duration) (held bool) {
	until, l := r.Deadline-lingerMargin, &f.lingering
	listens := published.IsRequest(&r.Request) && published.IsQuiet(r.Reply) && !r.Incidental // or its router has to wait too
	if !listens && (!r.Program.Unmet(r.Reply) || r.Kind != call.BoundedRead) || now >= until {
		f.finish(r)
		return false
	}
	if l.count == 0 {
		l.bySlot = map[topology.Slot]*wait.Event[*Request]{}
	}
	if r.Reply, r.reads = r.Reply[:0], nil; !f.enrol(r, &l.count) {
		return false
	} else if listens {
		f.hold(r, &l.published, until)
		return true
	}
	if l.bySlot[r.Slot] == nil {
		l.bySlot[r.Slot] = new(wait.Event[*Request])
	}
	f.hold(r, l.bySlot[r.Slot], until)
	return true
}

// Published says that some messages have been applied.
func (f *Forwarder) Published() { f.waiting.Wake(&f.lingering.published) }

// Wrote says that some effects have been applied to the local copy.
func (f *Forwarder) Wrote(effects []byte) {
	if f.lingering.count == 0 {
		return
	}
	for slot := range store.SlotsWritten(effects) {
		if written := f.lingering.bySlot[slot]; written != nil {
			f.waiting.Wake(written)
		}
	}
}
