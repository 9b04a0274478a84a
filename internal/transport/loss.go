package transport

import "time"

const (
	// Two losses within lossWindow make a link count as lossy for lossyTime.
	// Rarer ones stall a connection for well under 1% of the time.
	lossWindow = 20 * time.Second
	lossyTime  = time.Minute

	// A quiet connection can go for minutes without meeting its link's loss. So
	// one that is new, or has lost a packet, repeats until it has sent proofPackets
	// in a row without loss. At 1%, that happens once in 23,000 tries.
	proofPackets = 1000

	// A link is full, rather than lossy, if it loses a tenth of two samples of
	// packets in a row, if the socket's queue overflows, or if its packets have queued
	// for fullQueueTime throughout sampleTime. Repeats would make that
	// worse. One bad sample proves nothing, as an outage of 100 ms causes it. Nor does
	// a shorter backlog: each of BBR's pauses leaves one.
	samplePackets = 300
	sampleTime    = time.Second
	restTime      = 10 * time.Second
	fullQueueTime = 60 * time.Millisecond // more than an acknowledgement is delayed
)

// packetCounts are a connection's running totals, which may wrap around.
type packetCounts struct {
	sent, retransmitted uint32
	queueTime           time.Duration // by which its round trip now exceeds its least
}

// A lossDetector judges a link by what TCP has had to send again.
type lossDetector struct {
	counts, sampleStart packetCounts
	sampleSince         time.Duration
	lastSampleBad       bool
	unqueuedAt          time.Duration
	cleanPackets        uint64 // sent since the last loss

	suspectUntil, lossyUntil time.Duration
	resting                  bool // after congestion
	restUntil                time.Duration
}

// observe takes the counts, and whether the socket's queue is overflowing.
func (d *lossDetector) observe(now time.Duration, counts packetCounts, overflowing bool) {
	d.cleanPackets += uint64(counts.sent - d.counts.sent)
	if counts.retransmitted != d.counts.retransmitted {
		d.cleanPackets = 0
		if now < d.suspectUntil {
			d.lossyUntil = now + lossyTime
		}
		d.suspectUntil = now + lossWindow
		// Only loss that goes on without repeats is a reason to take them up again.
		d.resting = d.resting && now < d.restUntil
	}
	d.counts = counts

	if counts.queueTime < fullQueueTime {
		d.unqueuedAt = now
	}
	congested := overflowing || now-d.unqueuedAt >= sampleTime
	if sent := counts.sent - d.sampleStart.sent; sent >= samplePackets && now-d.sampleSince >= sampleTime {
		bad := counts.retransmitted-d.sampleStart.retransmitted > sent/10
		congested = congested || bad && d.lastSampleBad
		d.sampleStart, d.sampleSince, d.lastSampleBad = counts, now, bad
	}
	if congested {
		d.resting, d.restUntil = true, now+restTime
	}
}

func (d *lossDetector) isLossy(now time.Duration) bool { return now < d.lossyUntil }

func (d *lossDetector) wantsRepeats(now time.Duration) bool {
	return (d.isLossy(now) || d.cleanPackets < proofPackets) && !d.resting
}
