package client

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestANodeThatIsOpeningOrFullIsPassedOver(t *testing.T) {
	for _, refusal := range []string{"-LOADING the node is opening its data\r\n", "-ERR max number of clients reached: the limit is 9 connections\r\n"} {
		c := connect(t, fakeRegion(t, "west", func([]string) string { return refusal }), fakeRegion(t, "east", func([]string) string { return okReply }))
		if _, err := c.Session("").Write(t.Context(), "k", increment); err != nil || !c.regions[0].nodes[0].down.Load() {
			t.Errorf("after %q, got %v", refusal, err)
		}
	}
}

func TestOnlyTheHomesWordEndsADoubt(t *testing.T) {
	for reply, settled := range map[string]error{
		"ABORTED a guard failed": ErrAborted, "ERR ONCE id was already used with other commands": ErrIDReused,
		"ERR request not completed within the limit of 30s": nil, "ERR stored value is damaged": nil, "DISKFULL no room": nil, "NOVEL error": nil,
	} {
		node := &script{replies: []string{"-UNKNOWN slow\r\n", "-" + reply + "\r\n"}}
		_, err := connect(t, fakeRegion(t, "west", node.answer)).Session("").Write(t.Context(), "k", increment)
		if _, unknown := errors.AsType[*UnknownError](err); unknown != (settled == nil) || settled != nil && !errors.Is(err, settled) {
			t.Errorf("%s gave %v", reply, err)
		}
	}
}

func TestRetriesHoldUpNoFirstAttempt(t *testing.T) {
	var seen sync.Map
	release, retried := make(chan struct{}), make(chan struct{}, 100*poolSize)
	c := connect(t, fakeRegion(t, "west", func(words []string) string {
		if !slices.Contains(words, "dark") {
			return okReply
		} else if _, again := seen.LoadOrStore(words[len(words)-1], true); !again {
			return "-TRYAGAIN: the home is unreachable\r\n"
		}
		retried <- struct{}{}
		<-release
		return okReply
	}))
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(release)
	for i := range poolSize {
		readers.Go(func() { _, _ = c.Session("").Read(t.Context(), "dark", Command{"GET", strconv.Itoa(i)}) })
	}
	for range poolSize {
		<-retried
	}
	n := c.regions[0].nodes[0]
	if stats := n.quick.PoolStats(); stats.TotalConns != stats.IdleConns {
		t.Errorf("retries hold %d of the local reads' connections", stats.TotalConns-stats.IdleConns)
	}
}

// A lateContext is past its deadline, and has yet to notice.
type lateContext struct {
	context.Context
	asked atomic.Int32
}

func (*lateContext) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func (c *lateContext) Err() error {
	if c.asked.Add(1) > 20 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestACallersDeadlineIsNotTheNodesFault(t *testing.T) {
	c := connect(t, fakeRegion(t, "west", func([]string) string { return hangUp }))
	_, err := c.Session("").Read(&lateContext{Context: context.Background()}, "k", Command{"GET", "k"})
	if !errors.Is(err, ErrUnavailable) || c.regions[0].nodes[0].down.Load() {
		t.Errorf("the node is taken for down, after %v", err)
	}
}
