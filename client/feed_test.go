package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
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

// fakeGroups is a feed of four streams with one entry each. A group is missing, "placed" or at a "gap".
type fakeGroups struct {
	mutex  sync.Mutex
	groups map[string]string
}

func (f *fakeGroups) answer(words []string) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case words[0] == "HS.FEED":
		return "*2\r\n+streams\r\n:4\r\n"
	case words[0] == "XGROUP" && words[1] == "CREATE" && f.groups[words[2]] != "":
		return "-BUSYGROUP exists\r\n"
	case words[0] == "XGROUP" && (words[1] == "CREATE" || f.groups[words[2]] != ""):
		f.groups[words[2]] = "placed"
		return okReply
	}
	return map[string]string{
		"": "-NOGROUP No such key\r\n", "gap": "-GAP the feed has lost entries\r\n",
		"placed": "*1\r\n*2\r\n+key\r\n*1\r\n*2\r\n+1-0\r\n*2\r\n+version\r\n+1\r\n",
	}[f.groups[option(words, "STREAMS")]]
}

func TestAMissingGroupIsAGapUntilTheProgramSaysOtherwise(t *testing.T) {
	ctx, handled, declined := t.Context(), errors.New("handled"), errors.New("declined")
	for _, test := range []struct {
		group, remedy string
		want          error
	}{
		{"", "", ErrGap}, {"", "CreateGroup", handled}, {"", "StartOver", handled}, {"", "OnGap", handled}, {"", "OnGap fails", declined},
		{"gap", "", ErrGap}, {"gap", "CreateGroup", ErrGap}, {"gap", "StartOver", handled}, {"gap", "OnGap", handled}, {"gap", "OnGap fails", declined},
	} {
		feed := &fakeGroups{groups: map[string]string{"feed:{f:1}": test.group, "feed:{f:3}": test.group}}
		c := connect(t, fakeRegion(t, "west", feed.answer, "HS.FEED", "XGROUP", "XREADGROUP"))
		who, gaps := Consumer{Feed: "f", Group: "g", Part: 1, Parts: 2}, 0
		var err error
		switch test.remedy {
		case "CreateGroup":
			err = c.CreateGroup(ctx, who)
		case "StartOver":
			err = c.StartOver(ctx, who)
		case "OnGap":
			who.OnGap = func(context.Context, error) error { gaps++; return nil }
		case "OnGap fails":
			who.OnGap = func(context.Context, error) error { gaps++; return declined }
		}
		if err == nil {
			err = c.Consume(ctx, who, func(context.Context, []Change) error { return handled })
		}
		want := test.group
		if errors.Is(test.want, handled) {
			want = "placed"
		}
		feed.mutex.Lock()
		if !errors.Is(err, test.want) || (gaps == 1) != strings.HasPrefix(test.remedy, "OnGap") ||
			len(feed.groups) != 2 || feed.groups["feed:{f:1}"] != want || feed.groups["feed:{f:3}"] != want {
			t.Errorf("%+v: got %v after %d gaps, and the groups are %v", test, err, gaps, feed.groups)
		}
		feed.mutex.Unlock()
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
