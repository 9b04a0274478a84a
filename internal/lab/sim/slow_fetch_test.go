package sim

import (
	"fmt"
	"testing"
	"time"
)

// A cell in doubt drops every answer that comes after its fetch was given up on.
// The same cell after a crash, which is not in doubt, takes just the time of one crossing.
func TestRecoveryNeverTakesASlowEntry(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ rate, bytes int }{{600_000, 8 * megabyte}, {100_000, megabyte}} {
		t.Run(fmt.Sprint(c.bytes, " bytes at ", c.rate), func(t *testing.T) {
			t.Parallel()
			for name, stop := range map[string]stop{"crashes": (*world).kill, "reboots": (*world).reboot} {
				t.Run(name, func(t *testing.T) {
					playOn(t, roomyLayout(), 1, func(w *world) {
						back := stop(w, w.nodesIn(euNorth)...)
						w.run(3 * second)
						w.must(w.writeLarge(w.gateway(usWest), w.homed(usWest, "photo"), c.bytes))
						w.run(3 * second)
						for from := range euNorth {
							w.throttle(from, euNorth, c.rate)
						}
						back()
						w.run(second)
						t.Log(w.await(5*time.Minute, func() string { return w.unready(w.nodesIn(euNorth)) }))
					})
				})
			}
		})
	}
}
