package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A load is background work that a request is held for.
type load struct {
	request *Request // nil once that has ended
	done    bool
	// If the work is the read itself, it is expensive, and this is how it went.
	expensive bool
	reading   Reading
	result    call.Result
}

// read answers a request from the local copy, or takes the result of having done so.
func (f *Forwarder) read(r *Request) Reading {
	l := r.load
	if l == nil {
		return f.leader.Read(r, r.reads)
	}
	if r.load = nil; l.reading == Answered {
		r.Result = l.result
	}
	return l.reading
}

// readCold holds a read until what it missed is loaded. One that scans, or that met damage,
// runs in the background, where it may wait for the disk.
func (f *Forwarder) readCold(r *Request, now time.Duration) (held bool) {
	if now >= r.Deadline {
		f.giveUp(r, f.whyHeld(r, true), now)
		return false
	}
	if missed := f.leader.Missed(); !missed.Stalled() && !missed.Failed() {
		return f.loadMissed(r, missed)
	}
	return f.readInBackground(r, now)
}

func (f *Forwarder) readInBackground(r *Request, now time.Duration) (held bool) {
	if now >= r.Deadline {
		f.giveUp(r, call.TooExpensive, now)
		return false
	}
	l := &load{request: r, expensive: true}
	f.leader.ReadInBackground(r, func(reading Reading, result call.Result) {
		l.done, l.reading, l.result = true, reading, result
		f.resume(l)
	})
	r.reads = nil
	return f.await(l, "")
}

func (f *Forwarder) loadMissed(r *Request, missed *store.ReadSet) (held bool) {
	if r.reads = missed; missed.Failed() {
		f.fail(r, call.DataDamaged)
		return false
	}
	l := &load{request: r}
	return f.await(l, f.leader.Load(missed, r.Bulk, func() {
		if l.request != nil {
			l.request.load = nil
		}
		f.resume(l)
	}))
}

// await holds a request for its load, unless there is a cause to refuse it.
func (f *Forwarder) await(l *load, cause string) (held bool) {
	r := l.request
	if cause != "" {
		f.fail(r, cause)
		return false
	}
	f.logger.Debug("holding a call until its data is loaded")
	r.load = l
	f.hold(r, nil, r.Deadline)
	return true
}

func (f *Forwarder) resume(l *load) {
	if l.request != nil {
		f.waiting.Ready(&l.request.waiter)
	}
}
