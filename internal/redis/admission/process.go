package admission

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

const (
	// seatMemoryBytes is about what a seat's call takes of the heap, with its copies in logs and frames.
	seatMemoryBytes = 4 << 10
	// strainedSlack seats need not be earned even under the most strain, which makes every answer late.
	strainedSlack = 128
	// strainedQueueTime is what a call may then spend in queues. More makes batches larger, but turns longer.
	strainedQueueTime = 150 * time.Millisecond
	// bestQueueTime is the same at the best rate of late.
	bestQueueTime = 200 * time.Millisecond
)

// A ProcessWindow bounds the calls of all shards together, as they share the processors and the memory.
//
// While nothing is strained, it lets in all that there is memory for, and leaves queues to the shards' windows. As
// the strain rises, the seats that need not be earned fall from that number to a few, by the same factor for
// each step. So a stall or a burst is served, and only what keeps turns late is refused.
//
// Seats are also earned by the best rate of late. A machine that is robbed of its time may make every answer later than a
// call is allowed to be, however few are let in. Recent answers alone would then shrink the window to a trickle.
type ProcessWindow struct {
	// Room returns the memory that calls under way may take.
	Room func() (bytes int64)
	// Full, unless nil, reports whether the processors have no time to spare. Calls that fill them are then paced.
	Full func() bool

	seating
	flood    flood
	underWay int     // seats, with those that were overtaken
	strain   float64 // the mean of recent answers, from 0 to 1
}

func (p *ProcessWindow) enter(a Applicant, seat *Seat, now time.Duration) (full Limit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.advance(now)
	p.judgeFlood(now)
	if !a.Again {
		if full = p.limit(seat.bulk, now); full != None {
			p.keep(a.Waiter, seat.bulk)
			return full
		}
	}
	seat.enteredProcess = p.all.now
	if p.take(*seat); !seat.bulk {
		p.flood.noteOffer(a, false)
		seat.round = p.flood.number
	}
	p.underWay += int(seat.width)
	return None
}

func (p *ProcessWindow) leave(seat Seat, now time.Duration, answer *Answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.underWay -= int(seat.width); !seat.bulk {
		p.flood.noteEnd(seat.round)
	}
	if answer != nil {
		p.strain += (float64(answer.Strain)/float64(call.MaxStrain) - p.strain) / recentAnswers
	}
	if p.judgeFlood(now); answer != nil && !seat.bulk {
		p.flood.noteAnswer(now - time.Duration(seat.enteredProcess)*tickTime - answer.Trip)
	}
	p.free(seat, seat.enteredProcess, now, answer)
	p.wake(int(seat.width), func(bulk bool) bool { return p.limit(bulk, now) == None })
}

func (p *ProcessWindow) refuse(a Applicant, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.judgeFlood(now)
	p.flood.noteOffer(a, true)
}

func (p *ProcessWindow) judgeFlood(now time.Duration) { p.flood.advance(p.full, now) }

// full also goes by the leaders' strain, as a gateway's own processors may be idle.
func (p *ProcessWindow) full() bool { return p.Full != nil && (p.Full() || p.strain > 0.9) }

func (p *ProcessWindow) limit(bulk bool, now time.Duration) Limit {
	calls, most, span := p.ledgerFor(bulk), max(int(p.Room()/seatMemoryBytes), trickle), p.trip+strainedQueueTime
	if bulk { // a strained node adds more than bulkQueueTime to any call
		span -= (span - p.trip) / 5
	}
	switch {
	case p.underWay >= share(most, bulk) && (bulk || calls.seated >= trickle): // one large request shuts nobody out
		return Memory
	case !bulk && !p.flood.admits(now):
		return Processors
	case calls.hasRoom(span, 0): // which spares most calls the power
	case !bulk && float64(calls.seated) < p.flood.best*(p.trip+bestQueueTime).Seconds():
	case !calls.hasRoom(span, share(int(float64(most)*math.Pow(strainedSlack/float64(most), p.strain)), bulk)):
		return Processors
	}
	return None
}
