package route

import (
	"testing"

	"github.com/homestead-db/homestead/internal/redis/inbound"
)

type idleHost struct{ Host }

func (idleHost) Behind() []byte { return nil }

// Each request of a pipeline for another node's slot asks this, and late replies make its client send it all again.
func TestAPipelineIsSearchedOnlyOnceForWhatFollows(t *testing.T) {
	c := &Conn{host: idleHost{}, input: new(inbound.Reader)}
	for _, input := range []string{"INCR a", "nn INCR bob"} {
		c.input.Add([]byte(input), 0)
	}
	if !c.mayFollow([]byte("ann")) {
		t.Error("a name that two arrivals share is missed")
	}
	bob := []byte("bob")
	if copies := testing.AllocsPerRun(1, func() { c.followedBytes = 0; c.mayFollow(bob) }); copies > 0 {
		t.Errorf("a search makes %v copies", copies)
	}
	if c.ranBytes = uint64(len("INCR ann INCR ")); !c.mayFollow([]byte("eve")) {
		t.Error("it searches again before the request that it has found")
	}
	if c.ranBytes++; c.mayFollow([]byte("eve")) {
		t.Error("it never searches again")
	}
}
