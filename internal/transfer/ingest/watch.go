package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/resp"
)

const (
	// silenceTime is how long a primary may take to answer, before its notices are taken to be lost.
	silenceTime = 30 * time.Second
	// pingTime keeps a link from being idle for a second, which is the shortest timeout that a server can have.
	pingTime = 300 * time.Millisecond
)

// changes is a running subscription to the names of the keys that change in a source.
type changes interface {
	// catchUp returns once every notice so far has arrived, or says why some may have been missed.
	catchUp() error
	stop()
}

// watch returns one that hears nothing, unless the import follows.
func (p *pass) watch(ctx context.Context) (w changes, err error) {
	switch source := p.source.server(); {
	case p.CutOver == nil:
		return startWatch(ctx, nil, nil)
	case source.IsHomestead():
		err = load.Retry(ctx, func() (err error) {
			w, err = startStreams(ctx, source, p.notice)
			return err
		})
		if err != nil {
			return nil, err
		}
		_ = load.Pause(ctx, stalenessBound) // for the walk to find every key that was made before; it fails too if this does
		return w, nil
	}
	var changed error
	err = load.Retry(ctx, func() (err error) {
		if w, err = startWatch(ctx, p.parts, p.notice); err != nil {
			if _, changed = p.resurvey(ctx); changed != nil {
				return nil
			}
		}
		return err
	})
	if errors.As(err, new(load.Refusal)) {
		err = fmt.Errorf("following needs CLIENT TRACKING, of Redis 6 or later, and the source says: %w", err)
	}
	return w, cmp.Or(changed, err)
}

// A watch hears of the keys that change on a source's primaries. It uses their CLIENT TRACKING, which needs no change
// to their settings, and costs them no fork, as a replica's link would.
type watch struct {
	links []*link
	// ctx ends once notices may have been missed.
	ctx     context.Context
	lose    context.CancelCauseFunc
	running sync.WaitGroup
}

type link struct {
	net.Conn
	asking  sync.Mutex
	replies chan error
}

func startWatch(ctx context.Context, parts []*load.Part, notice func(key string)) (changes, error) {
	w := new(watch)
	w.ctx, w.lose = context.WithCancelCause(ctx)
	for _, part := range parts {
		if err := w.connect(part.Client.Options(), notice); err != nil {
			w.stop()
			return nil, err
		}
	}
	return w, nil
}

func (w *watch) stop() {
	w.lose(nil)
	w.running.Wait()
}

func (w *watch) connect(o *redis.Options, notice func(string)) error {
	conn, err := o.Dialer(w.ctx, "tcp", o.Addr)
	if err != nil {
		return err
	}
	l := &link{Conn: conn, replies: make(chan error)}
	context.AfterFunc(w.ctx, func() { _ = conn.Close() })
	w.links = append(w.links, l)
	w.running.Go(func() { w.lose(fmt.Errorf("%s: %w", o.Addr, l.read(w.ctx, notice))) })
	hello := []string{"HELLO", "3"}
	if o.Password != "" {
		hello = append(hello, "AUTH", cmp.Or(o.Username, "default"), o.Password)
	}
	if err := w.ask(l, hello...); err != nil {
		return err
	}
	if err := w.ask(l, "CLIENT", "TRACKING", "ON", "BCAST"); err != nil {
		return err
	}
	w.running.Go(func() {
		for load.Pause(w.ctx, pingTime) == nil {
			_ = w.ask(l, "PING") // a refusal, as during a long script, loses no notice
		}
	})
	return nil
}

func (w *watch) ask(l *link, words ...string) error {
	l.asking.Lock()
	defer l.asking.Unlock()
	if _, err := l.Write(resp.AppendCommand(nil, words...)); err != nil {
		w.lose(err)
	}
	select {
	case err := <-l.replies:
		return err
	case <-time.After(silenceTime):
		w.lose(fmt.Errorf("%s is silent", l.RemoteAddr()))
	case <-w.ctx.Done():
	}
	return context.Cause(w.ctx)
}

func (l *link) read(ctx context.Context, notice func(string)) error {
	const readBytes = 64 << 10
	answer := func(err error) {
		select {
		case l.replies <- err:
		case <-ctx.Done():
		}
	}
	for buf := []byte(nil); ; {
		v, size, err := resp.ParseReply(buf)
		switch buf = buf[size:]; {
		case err != nil:
			return err
		case size == 0:
			buf = slices.Grow(buf, max(readBytes, len(buf)))
			n, err := l.Read(buf[len(buf):cap(buf)])
			if buf = buf[:len(buf)+n]; err != nil {
				return err
			}
		case v.IsError():
			answer(load.Refusal(v.Bytes))
		case v.Kind != resp.Push:
			answer(nil)
		case string(v.Next().Bytes) == "invalidate":
			keys := v.Next()
			if keys.Kind == resp.Null {
				return errors.New("a database was flushed")
			}
			for key := range keys.Elements() {
				notice(string(key.Bytes))
			}
		}
	}
}

// catchUp pings twice, as a server sends notices at the end of a round of its clients, which may be after that round's replies.
func (w *watch) catchUp() error {
	for _, l := range slices.Concat(w.links, w.links) {
		if err := w.ask(l, "PING"); err != nil && !redis.HasErrorPrefix(err, "NOPERM") { // which comes in its place, too
			w.lose(err)
		}
	}
	return context.Cause(w.ctx)
}
