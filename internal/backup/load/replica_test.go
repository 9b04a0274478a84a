package load

import (
	"context"
	"net"
	"os"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestAClientThatFetchedASnapshotIsNoLostReplica(t *testing.T) {
	unreachable := func(context.Context, string, string) (net.Conn, error) { return nil, os.ErrDeadlineExceeded }
	for port, awaited := range map[string]bool{"0": false, "6379": true} {
		s, o := new(successors), redis.Options{Dialer: unreachable, MaxRetries: -1, DialerRetries: 1}
		if err := s.requireNone(t.Context(), o, map[string]string{"slave0": "ip=127.0.0.1,port=" + port + ",state=send_bulk,offset=0,lag=0"}); err != nil {
			t.Fatal(err)
		}
		if err := s.requireNone(t.Context(), o, nil); (err != nil) != awaited {
			t.Errorf("once a peer with port %s is gone, the result is %v", port, err)
		}
	}
}

func TestASuccessorWithFewerSlotsGoesOnFromItsPrimary(t *testing.T) {
	primary, successor := &Part{slots: []string{"0-5000"}}, &Part{slots: []string{"0-4999"}}
	successor.notePredecessor(map[string]string{"master_replid2": "history", "second_repl_offset": "100"})
	knownbug.Expect(t, "moved-slot-and-failover-stop-an-import", func(t testing.TB) {
		if successor.Predecessor != primary.historyID("history") {
			t.Error("its offset does not count")
		}
	})
}
