package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// A fakeStream gives a group one entry at a time. Versions have one digit.
type fakeStream struct {
	mutex   sync.Mutex
	next    int
	pending []int
	// So many replies with an entry are lost.
	losses int
	// trims has each entry pass RETAIN as soon as it is delivered.
	trims bool
}

func (s *fakeStream) answer(words []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	version := s.next
	switch {
	case words[0] == "XGROUP" || isProbe(words):
		return "+OK\r\n"
	case slices.Contains(words, "XPENDING"):
		return fmt.Sprintf("*2\r\n+token\r\n*1\r\n*1\r\n*4\r\n+%d-0\r\n+go\r\n:0\r\n:1\r\n", s.pending[0])
	case words[len(words)-1] == ">":
		s.next, s.pending = s.next+1, append(s.pending, version)
	case len(s.pending) == 0:
		return "*1\r\n*2\r\n+key\r\n*0\r\n"
	case s.trims:
		return "-GAP the feed has lost entries\r\n"
	default:
		version = s.pending[0]
	}
	if s.losses--; s.losses >= 0 {
		return hangUp
	}
	return fmt.Sprintf("*1\r\n*2\r\n+key\r\n*1\r\n*2\r\n+%d-0\r\n*2\r\n+version\r\n+%[1]d\r\n", version)
}

func firstVersionHandled(t *testing.T, answer func([]string) string) (version int64) {
	t.Helper()
	enough := errors.New("enough")
	c := connect(t, fakeRegion(t, "west", answer, "XGROUP", "XREADGROUP"))
	err := c.consume(t.Context(), "key", "group", func(_ context.Context, changes []Change) error {
		version = changes[0].Version
		return enough
	})
	if !errors.Is(err, enough) {
		t.Fatal(err)
	}
	return version
}

func TestANewGroupHandlesChangesThatAreAboutToBeTrimmed(t *testing.T) {
	if got := firstVersionHandled(t, (&fakeStream{next: 5, trims: true}).answer); got != 5 {
		t.Errorf("it began at version %d", got)
	}
}

func TestLostRepliesMakeNoMoreChangesPending(t *testing.T) {
	s := &fakeStream{next: 1, losses: 5}
	got := firstVersionHandled(t, s.answer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if got != 1 || len(s.pending) != 1 {
		t.Errorf("it began at version %d, with %v pending", got, s.pending)
	}
}

func TestChangesThatADeadProcessTookLateComeFirst(t *testing.T) {
	s, late := &fakeStream{next: 5}, new(sync.Once)
	got := firstVersionHandled(t, func(words []string) string {
		if slices.Contains(words, ">") {
			late.Do(func() { s.answer(words) })
		}
		return s.answer(words)
	})
	if got != 5 {
		t.Errorf("it began at version %d", got)
	}
}

func TestAGroupThatWasLostWithItsFeedGetsAGap(t *testing.T) {
	var resumed atomic.Bool
	restarted := func(words []string) string {
		if words[0] == "XGROUP" {
			resumed.Store(slices.Contains(words, "RESUME"))
			return "+OK\r\n"
		}
		return map[bool]string{true: "-GAP the feed has lost entries\r\n", false: "-ERR it passed for a new group\r\n"}[resumed.Load()]
	}
	running := &script{replies: []string{"-ERR unknown subcommand or wrong number of arguments for 'CREATE'\r\n", "+OK\r\n", "-NOGROUP No such key\r\n"}}
	for _, answer := range []func([]string) string{restarted, running.answer} {
		c := connect(t, fakeRegion(t, "west", answer, "XGROUP", "XREADGROUP"))
		if err := c.consume(t.Context(), "key", "group", nil); !errors.Is(err, ErrGap) {
			t.Errorf("got %v", err)
		}
	}
}

func TestIdleStreamsHoldUpNeitherEachOtherNorAWrite(t *testing.T) {
	const streams = poolSize + 10
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	arrived := make(chan string)
	c := connect(t, fakeRegion(t, "west", func(words []string) string {
		switch words[0] {
		case "HS.FEED":
			return fmt.Sprintf("*2\r\n+streams\r\n:%d\r\n", streams)
		case "XREADGROUP":
			select {
			case arrived <- option(words, "STREAMS"):
			case <-ctx.Done():
			}
			<-ctx.Done()
			return hangUp
		}
		return okReply
	}, "HS.FEED", "XGROUP", "XREADGROUP"))
	ended := make(chan error)
	go func() { ended <- c.Consume(ctx, Consumer{Feed: "f", Group: "g"}, nil) }()
	for waiting := map[string]bool{}; len(waiting) < streams; {
		select {
		case key := <-arrived:
			waiting[key] = true
		case err := <-ended:
			t.Fatalf("with %d streams being read: %v", len(waiting), err)
		}
	}
	n := c.regions[0].nodes[0]
	for _, pool := range []*redis.Client{n.quick, n.slow, n.retries} {
		if s := pool.PoolStats(); s.TotalConns > s.IdleConns+poolSize/2 {
			t.Errorf("the streams hold %d connections that other requests need", s.TotalConns-s.IdleConns)
		}
	}
	if _, err := c.Session("").Write(ctx, "k", increment); err != nil {
		t.Error(err)
	}
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
