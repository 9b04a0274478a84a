package server

import (
	"context"
	"testing"
	"time"

	"github.com/redis/rueidis"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestTheEndOfAConnectionsLifetimeRepeatsNoWrite(t *testing.T) {
	r := startRig(t, nil)
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{r.addr}, ForceSingleClient: true, DisableCache: true, AlwaysPipelining: true, ConnLifetime: 100 * time.Millisecond,
	})
	must(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	r.stopWindows()
	r.backend.hold()
	defer r.resume()
	go client.Do(ctx, client.B().Incr().Key("count").Build())
	calls := 0
	for ; calls < 2 && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		r.backend.locked(func() { calls = len(r.backend.held) })
	}
	knownbug.Expect(t, "rueidis-lifetime-repeats-writes", func(t testing.TB) {
		if calls > 1 {
			t.Errorf("one INCR made %d calls", calls)
		}
	})
}
