package admission

import (
	"sync"
	"time"
)

// recentAnswers is about how many make up a mean.
const recentAnswers = 16

// seating is what every window keeps: its calls, what their answers have said, and who waits for room.
type seating struct {
	mu sync.Mutex

	// A bulk load has to find room among all calls, and any other call only among the others.
	// A load of expensive calls may keep far more seats than it turns out to have earned.
	all, others ledger
	answeredAt  time.Duration
	trip        time.Duration // the mean of recent answers

	waiting [2][]Waiter // by isBulk
}

func (s *seating) ledgerFor(bulk bool) *ledger {
	if bulk {
		return &s.all
	}
	return &s.others
}

// share returns how many of some seats a call may fill. A bulk load leaves a quarter to others.
func share(seats int, bulk bool) int {
	if bulk {
		return seats * 3 / 4
	}
	return seats
}

func (s *seating) advance(now time.Duration) {
	s.all.advance(now)
	s.others.advance(now)
}

func (s *seating) take(seat Seat) {
	if s.all.enter(seat.width); !seat.bulk {
		s.others.enter(seat.width)
	}
}

// free takes a nil answer for none.
func (s *seating) free(seat Seat, entered tick, now time.Duration, answer *Answer) {
	s.advance(now)
	if answer != nil {
		s.answeredAt = now
	}
	if s.all.leave(entered, seat.width, answer != nil) {
		s.trip += (answer.Trip - s.trip) / recentAnswers
	}
	if !seat.bulk {
		s.others.leave(entered, seat.width, answer != nil)
	}
}

func (s *seating) keep(w Waiter, bulk bool) {
	if w != nil {
		s.waiting[isBulk(bulk)] = append(s.waiting[isBulk(bulk)], w)
	}
}

// wake follows the end of a call, which has freed some seats and may have earned as many more.
func (s *seating) wake(seats int, hasRoom func(bulk bool) bool) {
	for bulk, waiting := range s.waiting {
		if len(waiting) == 0 || !hasRoom(bulk == 1) {
			continue
		}
		n := min(2*seats, len(waiting))
		if s.ledgerFor(bulk == 1).seated == 0 { // no more may end
			n = len(waiting)
		}
		for _, waiter := range waiting[:n] {
			waiter.Wake()
		}
		clear(waiting[:n])
		s.waiting[bulk] = waiting[n:]
	}
}

func isBulk(bulk bool) int {
	if bulk {
		return 1
	}
	return 0
}
