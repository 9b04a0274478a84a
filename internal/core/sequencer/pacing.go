package sequencer

import (
	"maps"
	"time"
)

// Every replica has to log and apply a write between its other work, and the lane's later entries
// wait while it crosses its link. Running a heavy one in the background spares the neighbours none
// of that. So while there are any, a partition that has spent its allowance rests after each.

const (
	// These estimate how long a write holds others up. Up to harmlessTime is not counted.
	timePerWrite = 500 * time.Nanosecond
	timePerByte  = 4 * time.Nanosecond
	harmlessTime = 4 * time.Millisecond
	// A partition may hold others up for one part in restRatio of the time, and burstTime more.
	restRatio = 100
	burstTime = 50 * time.Millisecond
	// maxRest leaves a client that sends one write after another the time for each.
	maxRest = time.Second
	// companyTime is how long a neighbour's call counts as a sign of more to come.
	companyTime = time.Second
)

// A pacer knows the partitions that have lately made heavy writes.
type pacer struct {
	paidAt      map[uint64]time.Duration // when each, by its hash, will have rested for them all
	neighbourAt time.Duration            // when one that has not was last served
}

// creditTime is how far ahead a partition's debt may run before it rests.
const creditTime = restRatio * burstTime

func harm(writes, bytes int) time.Duration {
	return time.Duration(writes)*timePerWrite + time.Duration(bytes)*timePerByte - harmlessTime
}

// served notes a partition's call, and the harm that it does.
func (p *pacer) served(hash uint64, harm, now time.Duration) {
	paidAt, indebted := p.paidAt[hash]
	switch {
	case harm > 0:
		if p.paidAt == nil {
			p.paidAt = make(map[uint64]time.Duration)
		}
		p.paidAt[hash] = min(max(paidAt, now)+restRatio*harm, now+creditTime+maxRest)
	case !indebted:
		p.neighbourAt = now
	}
}

// restUntil returns when a partition may make its next heavy write.
func (p *pacer) restUntil(hash uint64, now time.Duration) time.Duration {
	if now-p.neighbourAt > companyTime {
		return 0
	}
	return p.paidAt[hash] - creditTime
}

func (p *pacer) tick(now time.Duration) {
	maps.DeleteFunc(p.paidAt, func(_ uint64, paidAt time.Duration) bool { return now >= paidAt })
}
