package outbox

import (
	"cmp"
	"time"
)

// Counts are of what a relay has done.
type Counts struct {
	// Delivered sends have had their run, in which some Failed.
	Delivered uint64 `json:"sends_delivered"`
	Failed    uint64 `json:"sends_failed"`
	// Gaps counts the times that changes were lost to the feeds.
	Gaps uint64 `json:"feed_gaps"`
}

// A Status describes one relay, or several.
type Status struct {
	Counts
	// Waiting sends have yet to be delivered.
	Waiting       int     `json:"sends_waiting"`
	OldestSeconds float64 `json:"oldest_send_seconds"`
	// LagSeconds is the age of the oldest change that has yet to reach its feed.
	LagSeconds float64 `json:"feed_lag_seconds"`
	// These say why the last attempt failed, if something is late.
	SendTrouble string `json:"send_trouble,omitempty"`
	FeedTrouble string `json:"feed_trouble,omitempty"`
}

// LateSeconds is how long a send or a change may take before that is worth an operator's notice.
const LateSeconds = 5

// Add merges another relay's status into this one.
func (s *Status) Add(other Status) {
	s.Delivered, s.Failed, s.Gaps, s.Waiting = s.Delivered+other.Delivered, s.Failed+other.Failed, s.Gaps+other.Gaps, s.Waiting+other.Waiting
	s.OldestSeconds, s.LagSeconds = max(s.OldestSeconds, other.OldestSeconds), max(s.LagSeconds, other.LagSeconds)
	s.SendTrouble, s.FeedTrouble = cmp.Or(s.SendTrouble, other.SendTrouble), cmp.Or(s.FeedTrouble, other.FeedTrouble)
}

// Status returns the relay's. Only one that is at work knows what is waiting.
func (r *Relay) Status() Status {
	s := Status{Counts: r.counts}
	date, _ := r.replica.Date()
	if c := r.courier; c != nil {
		note := func(sends int, oldestMillis int64) {
			if s.Waiting += sends; sends > 0 {
				s.OldestSeconds = max(s.OldestSeconds, float64(date.Latest.Milliseconds()-oldestMillis)/1000)
			}
		}
		for _, q := range c.queues {
			note(q.sends.Len(), q.sends.Front().AtMillis)
		}
		for i := range c.routes {
			note(c.routes[i].left, c.routes[i].oldestMillis)
		}
		if s.OldestSeconds > LateSeconds && c.trouble != nil {
			s.SendTrouble = c.trouble.Error()
		}
	}
	if p := r.repair; p != nil && (r.hasFeeds() || len(p.catalog.Feeds) > 0) {
		if s.LagSeconds = (r.env.Now() - p.beganAt).Seconds(); s.LagSeconds > LateSeconds && p.trouble != nil {
			s.FeedTrouble = p.trouble.Error()
		}
	}
	if p := r.pump; p != nil {
		if b := p.oldest(); b != nil && b.date != 0 {
			s.LagSeconds = max(date.Latest-time.Duration(b.date), 0).Seconds()
		} else if p.gapped {
			s.LagSeconds = (r.env.Now() - r.behindSince).Seconds()
		}
		if s.LagSeconds > LateSeconds && p.trouble != nil {
			s.FeedTrouble = p.trouble.Error()
		}
	}
	return s
}
