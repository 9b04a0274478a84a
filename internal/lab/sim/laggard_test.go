package sim

import (
	"reflect"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// starve keeps a lane's entries from a region, which hears all else, until its copy is too old to read.
func (w *world) starve(region, of topology.Region) (feed func()) {
	set := func(ignores func(host.Event) bool) {
		for _, p := range w.nodesIn(region) {
			p.ignores = ignores
		}
	}
	set(func(e host.Event) bool {
		m := reflect.ValueOf(e).FieldByName("message").Elem()
		if !m.IsValid() || m.Type() != reflect.TypeFor[*relay.Envelope]() {
			return false
		}
		body := m.Elem().FieldByName("Body").Elem()
		return body.Type() == reflect.TypeFor[*lane.Batch]() && body.Elem().FieldByName("Lane").Uint() == uint64(of)
	})
	w.must(w.write(w.gateway(w.nearest(of)), w.homed(of, "backlog")))
	w.run(1500 * millisecond)
	return func() { set(nil) }
}

func TestNobodyMovesToARegionThatIsFarBehind(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		user := w.homed(usWest, "user")
		feed := w.starve(euNorth, usWest)
		w.expect(w.wait(w.move(w.gateway(usWest), user, euNorth)).Outcome == history.Refused, "the move was not refused")
		w.must(w.write(w.gateway(euNorth), user))
		w.must(w.write(w.gateway(usWest), user))
		feed()
	})
}

func TestARegionThatIsFarBehindReadsWhateverBecomesOfTheHome(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(w *world, user string){
		"a new leader": func(w *world, _ string) { w.after(2*second, w.kill(w.leader(usWest))) },
		"a new owner":  func(w *world, _ string) { w.order(usWest, call.Drain, 0); w.run(8 * second) },
		"a move":       func(w *world, user string) { w.pin(user, usEast) },
		"moves": func(w *world, user string) {
			w.pin(user, usEast)
			w.pin(user, usWest)
			w.pin(user, usEast)
		},
		"a return": func(w *world, user string) {
			w.pin(user, usEast)
			w.pin(user, usWest)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				user := w.homed(usWest, "user")
				feed := w.starve(euNorth, usWest)
				change(w, user)
				w.run(1500 * millisecond)
				write, send := w.must(w.write(w.gateway(usEast), user)), w.dial(w.gateway(euNorth), user)
				for _, read := range []*request{send(aRead), send(aRead), send(aRead)} {
					w.expect(w.must(read).ID == write.ID, "a read missed the write")
				}
				feed()
				w.insist(usWest, call.Undrain, 0)
			})
		})
	}
}
