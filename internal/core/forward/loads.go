package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

// A load is background work that a request is held for.
type load struct {
	request *Request // nil once that has ended
	done    bool
	// If the work was the read itself, this is how it went.
	reading Reading
	result  call.Result
}

// read answers a request from the local copy, or takes the result of having done so.
func (f *Forwarder) read(r *Request) Reading {
	l := r.load
	if l == nil {
		return f.leader.Read(r)
	}
	if r.load = nil; l.reading == Answered {
		r.Result = l.result
	}
	return l.reading
}

func (f *Forwarder) readInBackground(r *Request, now time.Duration) (held bool) {
	if now >= r.Deadline {
		f.fail(r, f.whyHeld(r, true))
		return false
	}
	l := &load{request: r}
	return f.await(l, f.leader.ReadInBackground(r, func(reading Reading, result call.Result) {
		l.done, l.reading, l.result = true, reading, result
		f.resume(l)
	}))
}

func (f *Forwarder) loadHeader(r *Request) (held bool) {
	r.loads++
	l := &load{request: r}
	return f.await(l, f.leader.LoadHeader(func() {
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
