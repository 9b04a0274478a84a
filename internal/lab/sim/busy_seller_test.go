package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

// A sale has buyers of one region send a seller more than the relay can hold, and checks that each send runs once.
type sale struct {
	*world
	seller             string
	confirmed, refused int
	cause              string
}

const saleBuyers = 50

func (s *sale) offerSends(count int) {
	for range count {
		buyer := s.homed(usWest, fmt.Sprint("buyer", s.random.IntN(saleBuyers)))
		c := callOf(call.Write, buyer, []string{"INCR", buyer}, []string{"HS.SEND", "INCR", s.seller})
		s.offer(s.gateway(usWest), c, func() {
			if c.Outcome == call.Answered {
				s.confirmed++
			} else {
				s.refused, s.cause = s.refused+1, string(c.Reply)
			}
		})
	}
}

func (w *world) counter(key string) (n int) {
	value, _ := w.askAny(call.StrongRead, key, "GET", key)
	_, _ = fmt.Sscan(string(value.Bytes), &n)
	return n
}

func (s *sale) conclude() {
	s.run(2 * second)
	s.await(5*time.Minute, func() string {
		if ran := s.counter(s.seller); ran < s.confirmed {
			return fmt.Sprintf("%d of %d sends have run", ran, s.confirmed)
		}
		return ""
	})
	s.run(5 * second)
	paid := 0
	for i := range saleBuyers {
		paid += s.counter(s.homed(usWest, fmt.Sprint("buyer", i)))
	}
	s.expect(paid == s.confirmed && s.counter(s.seller) == paid, "of %d sends, %d were paid for and %d ran", s.confirmed, paid, s.counter(s.seller))
}

func TestABusySellerDelaysNoOtherAndIsSentNoMoreThanItCanTake(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.shards, l.limits.RelayBytes = 1, 32<<10
	playOn(t, l, 1, func(w *world) {
		s, neighbour, bystander := &sale{world: w, seller: w.homed(euWest, "seller")}, w.homed(euWest, "neighbour"), w.homed(usWest, "bystander")
		for i := 1; s.refused == 0; i++ {
			w.expect(i < 20, "after %d s and %d sends, none has been refused", i, s.confirmed)
			c := callOf(call.Write, bystander, []string{"INCR", bystander}, []string{"HS.SEND", "INCR", neighbour})
			w.callAll(w.gateway(usWest), c)
			for range 10 {
				s.offerSends(20)
				w.run(100 * millisecond)
			}
			w.expect(w.counter(neighbour) == i, "send %d to another seller gave %q, and has not run in a second", i, c.Reply)
			w.expect(s.refused == 0 || i > 6, "after %d s a send gave %s", i, s.cause)
		}
		w.expect(strings.HasPrefix(s.cause, call.Overload+"the receiver"), "a send gave %s", s.cause)
		c := callOf(call.Write, bystander, []string{"INCR", bystander}, []string{"HS.SEND", "INCR", neighbour})
		w.callAll(w.gateway(usWest), c)
		w.expect(c.Outcome == call.Answered, "a send to another seller gives %s", c.Reply)
		s.conclude()

		s.refused = 0
		s.offerSends(10)
		s.conclude()
		w.expect(s.refused == 0, "once the seller has caught up, a send gives %s", s.cause)
	})
}
