package cluster

import (
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// idleEnoughToMove is how long a user must be idle to be free to move.
const idleEnoughToMove = 10 * time.Second

func TestUsersTravel(t *testing.T) {
	w := start(t)
	traveller, seller, pinned := newKey(usWest), newKey(usWest), newKey(usWest)
	w.incrementAll(usWest, traveller)
	rested := time.After(idleEnoughToMove)

	w.run("a new user gets a home where they first write", func(w world) {
		for _, region := range w.cluster.Regions {
			key := "{newcomer-in-" + region + "}"
			w.incrementAll(region, key)
			w.awaitHome(region, region, true, key)
		}
	})
	w.run("an account shared by two far regions does not thrash", func(w world) {
		s, key := session{world: w}, newKey(usWest)
		routes := map[route]bool{w.route(usWest, key): true}
		for i := range 40 {
			region := []string{usWest, euNorth}[i%2]
			if n := s.do(region, "INCR", key); n != strconv.Itoa(i+1) {
				w.Fatalf("write %d gave %s", i+1, n)
			}
			routes[w.route(region, key)] = true
		}
		if len(routes) > 3 {
			w.Errorf("it moved more than twice: %v", routes)
		}
	})
	w.run("a seller who is read everywhere stays at home", func(w world) {
		before := w.route(usWest, seller)
		for range 40 {
			w.incrementAll(usWest, seller)
			for _, region := range slices.Repeat(w.othersThan(usWest), 5) {
				w.must(w.do(region, "EXISTS", seller).Err())
			}
		}
		if after := w.route(usWest, seller); after != before {
			w.Errorf("the route went from %v to %v", before, after)
		}
	})
	w.run("a pinned user stays where they were put", func(w world) {
		w.must(w.do(usEast, "HS.MOVE", pinned, usWest, "PIN").Err())
		for range 10 {
			w.incrementAll(euNorth, pinned)
		}
		if r := w.route(euNorth, pinned); r.region != usWest {
			w.Errorf("the home is now %s", r.region)
		}
	})
	w.run("a traveller's home follows them", func(w world) {
		<-rested
		s := session{world: w}
		for n := 1; n <= 5; n++ {
			if read, wrote := s.do(euNorth, "GET", traveller), s.do(euNorth, "INCR", traveller); read != strconv.Itoa(n) || wrote != strconv.Itoa(n+1) {
				w.Fatalf("visit %d read %s and wrote %s", n, read, wrote)
			}
		}
		w.awaitHome(euNorth, euNorth, true, traveller)
	})
}

func TestARegionDiesWhileUsersMove(t *testing.T) {
	w := start(t)
	w.underLoad(func() {
		for _, victim := range []string{usWest, euNorth, usEast} { // old home, new home, partner
			// The moves start a few milliseconds apart, so the death finds one at each step.
			keys := newKeys(usWest)
			w.incrementAll(usWest, keys...)
			moves := make(chan error, len(keys))
			for _, key := range keys {
				go func() { moves <- w.do(euWest, "HS.MOVE", key, euNorth).Err() }()
				time.Sleep(10 * time.Millisecond)
			}
			w.fault("kill", victim)
			for range keys {
				if err := <-moves; err != nil && !hasCode(err, "TRYAGAIN") && !hasCode(err, "UNKNOWN") {
					w.Errorf("a move ended with %v", err)
				}
			}
			w.incrementAll(euWest, keys...)
			w.fault("start", victim)
			w.awaitReady()
			w.incrementAll(victim, keys...)
			w.expectAll(usWest, "strong", 3, keys...)
			w.awaitHome(victim, victim, true, newKeys(victim)...)
		}
	})
}

func TestAGatewayWakesWithAStaleMap(t *testing.T) {
	w := start(t)
	gateway, err := w.cluster.StartGateway(w.Context(), usEast, devtest.Binary(t))
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	through := w.connect(gateway.Addr)

	var batches [][]string
	for range min(200, 6*runtime.NumCPU()+8) { // 100,000 users, on a large machine
		batch := make([]string, 500)
		for i := range batch {
			batch[i] = newKey(usWest)
		}
		batches = append(batches, batch)
	}
	stayers := newKeys(usWest)
	incrementThroughGateway := func(keys []string, want int64) {
		w.eventually("writes through the gateway", func() error {
			got := pipelineTo(w, through, keys, func(key string) []any { return []any{"HS.DO", key, "ONCE", want, "RUN", 2, "INCR", key} })
			for i := range keys {
				if reply, err := got.at(i).Slice(); err == nil && reply[1].([]any)[0] != want {
					w.Errorf("write %d of %s gave %v", want, keys[i], reply[1])
				}
			}
			return got.err
		})
	}
	incrementThroughGateway(stayers, 1)
	w.inParallel(batches, func(keys []string) { incrementThroughGateway(keys, 1) })

	w.must(gateway.Pause())
	w.inParallel(batches, func(keys []string) {
		w.eventually("moves", func() error {
			return w.pipeline(euWest, keys, func(key string) []any { return []any{"HS.MOVE", key, euWest, "PIN"} }).err
		})
	})
	w.fault("kill", usWest)
	w.incrementAll(usEast, stayers...)
	w.must(gateway.Resume())

	incrementThroughGateway(stayers, 3)
	w.inParallel(batches, func(keys []string) { incrementThroughGateway(keys, 2) })
	w.inParallel(batches, func(keys []string) { w.expectAll(euWest, "strong", 2, keys...) })
}
