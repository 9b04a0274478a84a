// Package audit records who signed in, who was refused, and who exported, erased or gave an order.
//
// Each record is a line of the process's log, and of a file if there is one. Records that can come in
// floods are counted, so that the trail grows by the minute and not by the request.
package audit

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"
)

// An Event is what a record tells of.
type Event string

// The events.
const (
	Auth       Event = "auth"
	AuthFailed Event = "auth_failed"
	Denied     Event = "denied"
	Export     Event = "export"
	Erase      Event = "erase"
	Admin      Event = "admin"
	// Lost counts the records that the file lacks.
	Lost Event = "lost"
)

// An Outcome is how an event ended. One that is Started has a second record, unless the process dies first.
type Outcome string

// The outcomes.
const (
	Started Outcome = "started"
	OK      Outcome = "ok"
	Refused Outcome = "refused"
	Failed  Outcome = "failed"
	Unknown Outcome = "unknown"
)

// A Record has no value and no password. Its empty fields are left out.
type Record struct {
	Event   Event
	Outcome Outcome
	// Addr is the client's host and port, and Certificate the subject of the one that it showed.
	User, Addr, Certificate string
	Command, Partition      string
	// Repeats says that, for a minute, the like of it from the same host need only be counted.
	Repeats bool
}

const (
	// period is how long repeats are counted before their line is written.
	period = time.Minute
	// A period tells so many records apart. Further ones are counted without their address and command.
	maxRefusals, maxOthers = 20, 2000
)

// A Trail takes a process's records, from any goroutine. A nil one ignores them.
type Trail struct {
	logger *slog.Logger
	file   *file // or nil
	stop   func()

	mu               sync.Mutex
	repeats          map[Record]*repeat
	refusals, others int // that are told apart
}

// A repeat stands for those records of a period that are alike.
type repeat struct {
	count int    // that have no line
	first *batch // of the file, if the first had a line there
}

// Open returns a trail, which must be closed. Unless the path is empty, it also appends to that
// file, and adds the attributes to each line there.
func Open(logger *slog.Logger, path string, attributes ...any) (t *Trail, err error) {
	t = &Trail{logger: logger, repeats: map[Record]*repeat{}}
	if path != "" {
		if t.file, err = openFile(path, logger, attributes); err != nil {
			return nil, err
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	t.stop = stop
	go func() {
		for ticks := time.Tick(period); ; t.endPeriod() {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	}()
	return t, nil
}

// Close writes the counts so far, and waits briefly for the file.
func (t *Trail) Close() {
	t.stop()
	if t.endPeriod(); t.file != nil {
		_ = t.file.latest().await() // the log has told of a failure
	}
}

// Note records something that has happened. It never waits.
func (t *Trail) Note(r Record) { t.add(r) }

// Begin records something that is about to happen, and must not unless the file has that record. It returns
// nil if there is nothing to wait for, or else a function that waits for the sync, for up to a second.
func (t *Trail) Begin(r Record) (await func() error) {
	r.Outcome = Started
	if b := t.add(r); b != nil && !b.synced() {
		return b.await
	}
	return nil
}

// add returns the part of the file that has the record, or the first one like it.
func (t *Trail) add(r Record) *batch {
	if t == nil {
		return nil
	} else if !r.Repeats {
		return t.write(r, 0)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	like, room, limit := r, &t.others, maxOthers
	if r.Outcome == Refused {
		room, limit = &t.refusals, maxRefusals
	}
	like.Addr, _, _ = net.SplitHostPort(r.Addr)
	switch seen := t.repeats[like]; {
	case seen != nil && (r.Outcome != Started || !seen.first.failed()):
		seen.count++
		return seen.first
	case seen != nil:
		seen.first = t.write(r, 0)
	case *room < limit || r.Outcome == Started:
		t.repeats[like] = &repeat{first: t.write(r, 0)}
		*room++
	default:
		like = Record{Event: r.Event, Outcome: r.Outcome, User: r.User}
		if t.repeats[like] == nil {
			t.repeats[like] = new(repeat)
		}
		t.repeats[like].count++
	}
	return t.repeats[like].first
}

func (t *Trail) endPeriod() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for r, seen := range t.repeats {
		if seen.count > 0 {
			t.write(r, seen.count)
		}
	}
	t.repeats, t.refusals, t.others = map[Record]*repeat{}, 0, 0
}

func (t *Trail) write(r Record, count int) *batch {
	attributes := r.attributes(count)
	if t.logger.Info(message, attributes...); t.file == nil {
		return nil
	}
	return t.file.append(attributes)
}

const message = "audit"

func (r Record) attributes(count int) (list []any) {
	for _, field := range [][2]string{
		{"event", string(r.Event)}, {"outcome", string(r.Outcome)}, {"user", r.User}, {"addr", r.Addr},
		{"certificate", r.Certificate}, {"command", r.Command}, {"partition", r.Partition},
	} {
		if field[1] != "" {
			list = append(list, field[0], field[1])
		}
	}
	if count > 0 {
		list = append(list, "count", count)
	}
	return list
}
