package handshake

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheNewestHandshakeGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns, ended := new(Turns), make(chan string, 3)
		for _, name := range []string{"oldest", "leaver", "newest"} {
			g := &greeter{turns: turns, departed: func() bool { return name == "leaver" }}
			go func() {
				if err := g.awaitTurn(); errors.Is(err, errDeparted) != g.departed() {
					t.Errorf("the %s got %v", name, err)
				}
				ended <- name
				g.endTurn()
			}()
			synctest.Wait()
		}
		time.Sleep(2 * departureInterval)
		(&greeter{turns: turns, hasTurn: true}).endTurn()
		if got := []string{<-ended, <-ended, <-ended}; !slices.Equal(got, []string{"leaver", "newest", "oldest"}) {
			t.Errorf("they ended in the order %v", got)
		}
	})
}
