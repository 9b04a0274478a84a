package resolver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// nameServers answer every name alike.
type nameServers struct {
	mu      sync.Mutex
	ip      string // or else there is no such host
	delay   time.Duration
	lookups int
}

const silent = time.Hour

func (s *nameServers) set(ip string, delay time.Duration) (lookupsSoFar int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lookupsSoFar, s.ip, s.delay, s.lookups = s.lookups, ip, delay, 0
	return lookupsSoFar
}

func (s *nameServers) lookup(ctx context.Context, _ string) ([]string, error) {
	s.mu.Lock()
	ip, delay := s.ip, s.delay
	s.lookups++
	s.mu.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(delay):
	}
	if ip == "" {
		return nil, errors.New("no such host")
	}
	return []string{ip}, nil
}

// inFakeTime runs a test with a resolver, and name servers that know 10.0.0.1.
func inFakeTime(t *testing.T, test func(*testing.T, *Resolver, *nameServers)) {
	synctest.Test(t, func(t *testing.T) {
		servers := &nameServers{ip: "10.0.0.1", delay: time.Millisecond}
		defer time.Sleep(lookupTimeout) // for lookups to end
		test(t, New(servers.lookup), servers)
	})
}

// expect resolves a name as a dial would. An empty ip stands for an error.
func expect(t *testing.T, r *Resolver, ip string, within time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	began := time.Now()
	got, err := r.Resolve(ctx, "a.test:1")
	if took := time.Since(began); (err != nil) != (ip == "") || err == nil && !slices.Equal(got, []string{ip + ":1"}) || took > within {
		t.Errorf("got %q and %v after %v, want %q within %v", got, err, took, ip, within)
	}
}

func TestTheLastAnswerServesUntilThereIsAnother(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *Resolver, servers *nameServers) {
		expect(t, r, "10.0.0.1", time.Millisecond)
		servers.set("10.0.0.1", silent)
		time.Sleep(time.Second)
		expect(t, r, "10.0.0.1", graceTime)
		for range 100 {
			expect(t, r, "10.0.0.1", 0)
			time.Sleep(time.Second)
		}
		servers.set("", time.Millisecond)
		for range 100 {
			expect(t, r, "10.0.0.1", 0)
			time.Sleep(time.Second)
		}
		servers.set("10.0.0.2", time.Millisecond)
		r.Alive("a.test:1")
		time.Sleep(time.Second)
		expect(t, r, "10.0.0.2", time.Millisecond)
		servers.set("10.0.0.3", time.Millisecond)
		time.Sleep(time.Second)
		expect(t, r, "10.0.0.3", time.Millisecond)
	})
}

func TestALookupOutlivesItsDial(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *Resolver, servers *nameServers) {
		servers.set("10.0.0.1", 5*time.Second) // as when the first of two is silent
		expect(t, r, "", 2*time.Second)
		expect(t, r, "", 2*time.Second)
		expect(t, r, "10.0.0.1", time.Second)
	})
}

func TestTheDeadAreLookedUpLessAndLessOften(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *Resolver, servers *nameServers) {
		dialFor := func(d time.Duration) (lookups int) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				expect(t, r, "", time.Millisecond)
			}
			return servers.set("", time.Millisecond)
		}
		servers.set("", time.Millisecond)
		dialFor(10 * time.Minute)
		if lookups := dialFor(5 * time.Minute); lookups < 19 || lookups > 30 {
			t.Errorf("the name was looked up %d times in five minutes", lookups)
		}
		r.Alive("a.test:1")
		if lookups := dialFor(time.Second); lookups < 3 {
			t.Errorf("once its peer was heard from, it was looked up %d times in a second", lookups)
		}
	})
}

func TestAnIPAddressNeedsNoLookup(t *testing.T) {
	r := New(nil)
	for _, address := range []string{"10.0.0.1:1", "[::1]:1", "[fe80::1%eth0]:1", ":1"} {
		if got, err := r.Resolve(t.Context(), address); err != nil || !slices.Equal(got, []string{address}) {
			t.Errorf("%s gave %q and %v", address, got, err)
		}
	}
}

// keep runs Keep for some time, and returns what it has saved each time.
func keep(t *testing.T, r *Resolver, d time.Duration, addresses ...string) (saves [][]byte) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	r.Keep(ctx, func() []string { return addresses }, func() string { return "here" }, func(data []byte) { saves = append(saves, data) })
	return saves
}

func TestAnswersOutliveARestartOnlyInTheirScope(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *Resolver, servers *nameServers) {
		saves := keep(t, r, time.Hour, "a.test:1", "10.0.0.9:1") // though nobody has dialled it
		if len(saves) != 1 {
			t.Fatalf("one answer was saved %d times", len(saves))
		}
		servers.set("", silent)
		restart := func(data []byte, scope string) *Resolver {
			r := New(servers.lookup)
			r.Restore(data, scope)
			return r
		}
		restarted := restart(saves[0], "here")
		time.Sleep(savedPatience - time.Second)
		expect(t, restarted, "10.0.0.1", time.Second)
		expect(t, restart(saves[0], "a copy"), "", 2*time.Second)
		expect(t, restart(saves[0][:20], "here"), "", 2*time.Second)

		servers.set("10.0.0.2", time.Millisecond)
		expect(t, restart(saves[0], "here"), "10.0.0.2", time.Millisecond)
		servers.set("10.0.0.2", time.Second)
		expect(t, restart(saves[0], "here"), "10.0.0.2", time.Second)
		servers.set("", time.Millisecond)
		expect(t, restart(saves[0], "here"), "10.0.0.1", time.Millisecond)
	})
}

func TestALargeClusterIsLookedUpAtAPace(t *testing.T) {
	inFakeTime(t, func(t *testing.T, r *Resolver, servers *nameServers) {
		var addresses []string
		for i := range 1000 {
			addresses = append(addresses, fmt.Sprintf("n%d.test:1", i))
		}
		keep(t, r, time.Minute, addresses...)
		if known, _ := r.answers(hostsOf(addresses)); len(known) != len(addresses) {
			t.Errorf("%d names are known after a minute", len(known))
		}
		servers.set("10.0.0.2", time.Millisecond)
		keep(t, r, 100*time.Second, addresses...)
		if lookups := servers.set("", 0); lookups < 90 || lookups > 101 {
			t.Errorf("the next 100 s had %d lookups", lookups)
		}
	})
}
