package netem

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

func TestLossIsDrawnPerPacket(t *testing.T) {
	const delay, frames, packets = 30 * time.Millisecond, 20_000, 10
	var link Link
	link.Shape(delay, 0, 0.01)
	total := 0
	for range frames {
		sent := poll.Now()
		at, _, retransmitted := link.streamArrival(packets * packetPayloadBytes)
		if retransmitted > 0 && at-sent < 3*delay {
			t.Fatalf("a frame that lost a packet took only %v", at-sent)
		}
		total += int(retransmitted)
	}
	// The mean is 2,020, and the bounds are over eight deviations from it.
	if total < 1600 || total > 2400 {
		t.Errorf("%d of %d packets were lost", total, frames*packets)
	}
}

func TestOpenLinksRefusesOtherFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "links")
	if err := os.WriteFile(path, []byte(linksMagic), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenLinks(path); err == nil {
		t.Error("opened a truncated file")
	}
}
