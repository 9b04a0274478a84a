package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// useOfALossyLink returns the share of a link of 3 MB/s that a copy takes. As with TCP, a lost
// packet comes a good round trip late, and holds up all that follow it.
func useOfALossyLink(trip time.Duration, loss float64) float64 {
	const bytesPerSecond, packetBytes, span = 3e6, 1500, 2 * time.Minute
	type piece struct {
		bytes            int
		askedAt, arrives time.Duration
	}
	w, random, now := NewWindow(copyQueue, initialCopyBytes, 8<<20), rand.New(rand.NewPCG(1, 2)), time.Hour
	var coming []piece
	var asked, got int
	var sentAt, arrives time.Duration
	for end := now + span; now < end; coming = coming[1:] {
		for asked-got < w.Bytes(now) {
			bytes := w.PieceBytes(now)
			for left := bytes; left > 0; left -= packetBytes {
				sentAt = max(sentAt, now) + time.Duration(min(left, packetBytes))*time.Second/bytesPerSecond
				if arrives = max(arrives, sentAt+trip); random.Float64() < loss {
					arrives = max(arrives, sentAt+trip+trip*5/4)
				}
			}
			asked, coming = asked+bytes, append(coming, piece{bytes, now, arrives})
		}
		now, got = coming[0].arrives, got+coming[0].bytes
		w.Observe(coming[0].askedAt, true, now)
	}
	return float64(got) / bytesPerSecond / span.Seconds()
}

func TestACopyFillsALinkThatLosesPackets(t *testing.T) {
	if use := useOfALossyLink(110*ms, 0); use < 0.9 {
		t.Fatalf("without loss it uses %.2f", use)
	}
	knownbug.Expect(t, "copy-over-a-lossy-link", func(t testing.TB) {
		if use := useOfALossyLink(110*ms, 0.01); use < 0.9 {
			t.Fatalf("it uses %.2f", use)
		}
	})
}
