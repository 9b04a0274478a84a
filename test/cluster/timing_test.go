package cluster

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// samples are waits, reported in place of the time per iteration.
type samples []time.Duration

func (s *samples) time(action func()) {
	began := time.Now()
	action()
	*s = append(*s, time.Since(began))
}

func (s samples) report(b *testing.B, name string) {
	slices.Sort(s)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(s[len(s)/2].Seconds()*1000, name+"-median-ms")
	b.ReportMetric(s[len(s)-1].Seconds()*1000, name+"-max-ms")
}

// The median should be within 5 ms of the round trip to the nearest region: 60 ms
// in America and 30 ms in Europe.
func BenchmarkLoneWrite(b *testing.B) {
	w := start(b)
	waits := map[string]samples{}
	for b.Loop() {
		for _, region := range slices.Repeat(w.cluster.Regions, 10) {
			waits[region] = append(waits[region], w.timed(region, "INCR", newKey(region)))
		}
	}
	for region, s := range waits {
		s.report(b, region)
	}
}

// The aim is under 500 ms.
func BenchmarkFiveHundredPipelinedIncrements(b *testing.B) {
	w := start(b)
	var waits samples
	for b.Loop() {
		keys := slices.Repeat([]string{newKey(usWest)}, 500)
		waits.time(func() { w.must(w.pipeline(usWest, keys, increment).err) })
	}
	waits.report(b, "all")
}

// writableAfter returns how long it takes from a fault until every key has taken
// a write. It asks afresh every 20 ms, so that one stuck attempt hides nothing.
func (w world) writableAfter(inject func(), at string, keys []string) time.Duration {
	client := w.connect(w.at(at).Options().Addr)
	defer func() { _ = client.Close() }()
	done := make(chan struct{}, 1)
	began := time.Now()
	inject()
	for time.Since(began) < patience {
		go func() {
			if pipelineTo(w, client, keys, increment).err == nil {
				select {
				case done <- struct{}{}:
				default:
				}
			}
		}()
		select {
		case <-done:
			return time.Since(began)
		case <-time.After(20 * time.Millisecond):
		}
	}
	w.Fatalf("%s never took writes again", at)
	return 0
}

// A dark region's users should be writable within 3 s, and a region with little
// data should have its lanes back within 20 s of its return.
func BenchmarkTakeoverAndReturn(b *testing.B) {
	for _, f := range regionFaults {
		b.Run(f.verb, func(b *testing.B) {
			w := start(b)
			var takeovers, returns samples
			for b.Loop() {
				keys := newKeys(usWest)
				takeovers = append(takeovers, w.writableAfter(func() { w.fault(f.verb, usWest) }, usEast, keys))
				returns.time(func() {
					w.fault(f.undo, usWest)
					w.awaitReady()
					w.awaitHome(usWest, usWest, true, newKeys(usWest)...)
				})
			}
			takeovers.report(b, "takeover")
			returns.report(b, "return")
		})
	}
}

// A node's users should be held up for at most 1 s.
func BenchmarkNodeFailure(b *testing.B) {
	for verb, undo := range map[string]string{"kill": "start", "pause": "resume"} {
		b.Run(verb, func(b *testing.B) {
			w := start(b)
			var holdUps samples
			for b.Loop() {
				keys := newKeys(usEast)
				leader := w.leaderOf(usEast, keys[0])
				holdUps = append(holdUps, w.writableAfter(func() { w.fault(verb, leader) }, w.followersOf(usEast, leader)[0], keys))
				w.fault(undo, leader)
				w.awaitReady()
			}
			holdUps.report(b, "hold-up")
		})
	}
}

// From 180 ms away, the first write should take at most 195 ms, or 250 ms just
// behind the read that starts a move, and the later ones under 80 ms.
func BenchmarkTraveller(b *testing.B) {
	w := start(b)
	var first, firstAfterRead, later samples
	for b.Loop() {
		keys := newKeys(usWest)[:8]
		w.incrementAll(usWest, keys...)
		time.Sleep(idleEnoughToMove + time.Second)
		for i, key := range keys {
			s := session{world: w}
			write := func() { s.do(euNorth, "INCR", key) }
			if i%2 == 0 {
				first.time(write)
			} else {
				s.do(euNorth, "GET", key)
				firstAfterRead.time(write)
			}
			for range 4 {
				s.do(euNorth, "GET", key)
				later.time(write)
			}
		}
	}
	first.report(b, "first")
	firstAfterRead.report(b, "first-after-read")
	later.report(b, "later")
}

// An idle node should use under 5% of a core.
func BenchmarkIdleCPU(b *testing.B) {
	w := start(b)
	used := func() (total time.Duration) {
		for _, n := range w.cluster.Nodes {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID))
			if err != nil {
				b.Skip("this needs Linux's /proc:", err)
			}
			var user, system time.Duration // in hundredths of a second
			fields := strings.Fields(string(stat[strings.LastIndex(string(stat), ")"):]))
			_, err = fmt.Sscan(fields[12]+" "+fields[13], &user, &system)
			w.must(err)
			total += (user + system) * 10 * time.Millisecond
		}
		return total
	}
	before := used()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*(used()-before).Seconds()/b.Elapsed().Seconds()/float64(len(w.cluster.Nodes)), "%-of-a-core/node")
}
