package outbox

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/stream"
)

// A stream that takes nothing would fill its pump, and so hold up all the others. The pump on duty therefore leaves
// such stragglers to a second pump. That one starts from the stored progress, as any new pump may, and reads the
// log at its own pace. Progress is stored only as far as both have got.

// serves reports whether a stream's changes are this pump's to append.
func (p *pump) serves(key outletKey) bool { return p.stragglers[key] == p.isRear }

func (p *pump) tickStragglers(now time.Duration, onDuty bool) {
	stuck := func(o *outlet) bool { return o.failed && now-o.movedAt > stuckTime }
	if onDuty && p.crowded() && slices.ContainsFunc(p.outlets, stuck) {
		p.outlets = slices.DeleteFunc(p.outlets, func(o *outlet) bool {
			if stuck(o) {
				o.drop(len(o.batches))
				delete(p.byKey, o.key())
				p.stragglers[o.key()] = true
			}
			return p.stragglers[o.key()]
		})
		p.logger.Warn("some of the feeds' streams take no changes, so the others go on without them", "cause", p.trouble)
		rear := newPump(p.Relay, now)
		p.rear, rear.isRear, rear.stragglers, rear.trouble = rear, true, p.stragglers, p.trouble
	}
	rear := p.rear
	if rear == nil {
		return
	}
	rear.more = rear.more || p.readAt == now && !rear.gapped // so that both stop at the same entry
	rear.forward(now, onDuty)
	if rear.cursor == p.cursor && !rear.reading && !rear.crowded() && !slices.ContainsFunc(rear.outlets, (*outlet).unproven) {
		for _, o := range rear.outlets {
			o.pump, p.byKey[o.key()] = p, o
		}
		p.outlets, p.bytes, p.rear = append(p.outlets, rear.outlets...), p.bytes+rear.bytes, nil
		clear(p.stragglers)
	}
	p.urgent = true
}

// unproven reports whether the outlet has something to append, and has had nothing taken since its last failure.
func (o *outlet) unproven() bool { return len(o.batches) > 0 && !o.taking }

// confirmed returns a cursor up to which every stream has its changes.
func (p *pump) confirmed() stream.Cursor {
	safe := p.cursor
	lower := func(other stream.Cursor) {
		for id := range safe {
			if other[id].Position < safe[id].Position {
				safe[id] = other[id]
			}
		}
	}
	for b := range p.firstBatches {
		lower(b.from)
	}
	if p.rear != nil {
		lower(p.rear.cursor)
	}
	return safe
}

// firstBatches yields the first that each stream has yet to confirm, stragglers included.
func (p *pump) firstBatches(yield func(*batch) bool) {
	for ; p != nil; p = p.rear {
		for _, o := range p.outlets {
			if len(o.batches) > 0 && !yield(o.batches[0]) {
				return
			}
		}
	}
}

// lag returns the age of the oldest change that has yet to reach its stream, and the likeliest cause.
func (p *pump) lag(date time.Duration) (age time.Duration, cause error) {
	for b := range p.firstBatches {
		if b.date != 0 {
			age = max(age, date-time.Duration(b.date))
		}
	}
	if p.rear != nil {
		p = p.rear
	}
	if p.gapped {
		age = max(age, p.env.Now()-p.behindSince)
	}
	return age, p.trouble
}
