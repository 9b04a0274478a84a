package outbox

import (
	"cmp"
	"fmt"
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
	// These name what is late, and say why its last attempt failed.
	SendTrouble string `json:"send_trouble,omitempty"`
	FeedTrouble string `json:"feed_trouble,omitempty"`
	// SplitTrouble says what holds a split up.
	SplitTrouble string `json:"split_trouble,omitempty"`
	// Fenced says that a whole restore is keeping clients away.
	Fenced bool `json:"fenced,omitempty"`
	// FencedPartition is the one that a restore has kept its clients from for longest, which is FencedSeconds at least.
	FencedPartition string  `json:"fenced_partition,omitempty"`
	FencedSeconds   float64 `json:"fenced_seconds,omitempty"`
}

// LateSeconds is how long a send or a change may take before that is worth an operator's notice.
const LateSeconds = 5

// Add merges another relay's status into this one.
func (s *Status) Add(other Status) {
	s.Delivered, s.Failed, s.Gaps, s.Waiting = s.Delivered+other.Delivered, s.Failed+other.Failed, s.Gaps+other.Gaps, s.Waiting+other.Waiting
	s.OldestSeconds, s.LagSeconds = max(s.OldestSeconds, other.OldestSeconds), max(s.LagSeconds, other.LagSeconds)
	s.SendTrouble, s.FeedTrouble = cmp.Or(s.SendTrouble, other.SendTrouble), cmp.Or(s.FeedTrouble, other.FeedTrouble)
	s.SplitTrouble = cmp.Or(s.SplitTrouble, other.SplitTrouble)
	if s.Fenced = s.Fenced || other.Fenced; other.FencedSeconds > s.FencedSeconds {
		s.FencedPartition, s.FencedSeconds = other.FencedPartition, other.FencedSeconds
	}
}

// Status returns the relay's. Only one that is at work knows what is waiting.
func (r *Relay) Status() Status {
	s := Status{Counts: r.counts, SplitTrouble: r.mover.Trouble()}
	date, _ := r.replica.Date()
	var sends, feeds delay
	if r.courier != nil {
		s.Waiting = r.courier.report(&sends, date.Latest)
		r.courier.reportFences(&s)
	}
	if p := r.repair; p != nil && (r.hasFeeds() || len(p.catalog.Feeds) > 0) {
		feeds.note(r.env.Now()-p.beganAt, "the repair of", p.troubled, p.trouble)
	}
	if r.pump != nil {
		r.pump.report(&feeds, date.Latest)
	}
	s.OldestSeconds, s.SendTrouble, s.LagSeconds, s.FeedTrouble = sends.age.Seconds(), sends.trouble, feeds.age.Seconds(), feeds.trouble
	return s
}

// A delay is the age of the oldest step that waits, and the trouble of the oldest that is late and has failed.
type delay struct {
	age, troubleAge time.Duration
	trouble         string
}

func (d *delay) note(age time.Duration, step string, name []byte, cause error) {
	if d.age = max(d.age, age); cause != nil && age > max(d.troubleAge, LateSeconds*time.Second) {
		d.troubleAge, d.trouble = age, fmt.Sprintf("%s %.128s: %v", step, name, cause)
	}
}

func (r *Relay) shardName() []byte { return fmt.Append(nil, "shard ", r.shard) }

func (c *courier) report(d *delay, date time.Duration) (waiting int) {
	age := func(millis int64) time.Duration { return date - time.Duration(millis)*time.Millisecond }
	for _, q := range c.queues {
		waiting += q.sends.Len()
		d.note(age(q.sends.Front().AtMillis), "the delivery to", q.sends.Front().To, q.cause)
	}
	for _, l := range c.lines() {
		if l.left > 0 {
			waiting += l.left
			d.note(age(l.oldestMillis), "the outboxes of", c.shardName(), c.trouble)
		}
	}
	if c.failedAt != 0 { // so some may be waiting that it has not seen
		d.note(c.env.Now()-c.failedAt, "the outboxes of", c.shardName(), c.trouble)
	}
	return waiting
}

func (p *pump) report(d *delay, date time.Duration) {
	now := p.env.Now()
	for _, o := range p.outlets {
		if len(o.batches) > 0 && o.batches[0].date != 0 {
			d.note(date-time.Duration(o.batches[0].date), "appending to", o.feed.Key(o.number), cmp.Or(o.trouble, o.obstacle.cause))
		} else if o.straggles() && o.date != 0 {
			d.note(date-time.Duration(o.date), "appending to", o.feed.Key(o.number), o.obstacle.cause)
		}
	}
	for _, f := range append([]*follower{p.front}, p.rear...) {
		if f.trouble != nil {
			d.note(now-p.behindSince, "the log of", p.shardName(), f.trouble)
		}
	}
	failing := func(c *chore, step string, name []byte) {
		if c.cause != nil {
			d.note(now-c.failedFrom, step, name, c.cause)
		}
	}
	for _, s := range p.snapshots {
		if failing(&s.chore, "the snapshot of", []byte(s.feed.Name)); s.page == nil {
			continue
		}
		for _, a := range s.page.todo {
			if len(a.keys) > 0 {
				failing(&a.chore, "the snapshot of the key", a.keys[0])
			}
		}
	}
	for _, s := range p.tending.streams {
		failing(&s.chore, "trimming", s.feed.Key(s.number))
	}
}
