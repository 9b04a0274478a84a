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

	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// silenceTime is how long a primary may take to answer, before its notices are taken to be lost.
const silenceTime = 30 * time.Second

// changes is a running subscription to the names of the keys that change in a source.
type changes interface {
	// catchUp returns once every change so far has been noticed, or says why some may have been missed.
	catchUp() error
	stop()
}

func (j *job) watch(ctx context.Context, notice func(key string)) (changes, error) {
	if source := j.Source.server(); source.IsHomestead() {
		return startStreams(ctx, source, notice)
	}
	return startWatch(ctx, j.Source.server(), notice)
}

// A watch hears of every key that changes on a source's primaries. It uses their CLIENT TRACKING, which needs no change
// to their settings, and costs them no fork, as a replica's link would.
type watch struct {
	source    *load.Server
	primaries []string
	links     []*link
	// ctx ends once notices may have been missed.
	ctx     context.Context
	lose    context.CancelCauseFunc
	reading sync.WaitGroup
}

type link struct {
	net.Conn
	replies chan error
}

func primariesOf(ctx context.Context, s *load.Server) (clients []*redis.Client, addrs []string, err error) {
	clients, err = s.Primaries(ctx)
	for _, c := range clients {
		addrs = append(addrs, c.Options().Addr)
	}
	return clients, addrs, err
}

func startWatch(ctx context.Context, source *load.Server, notice func(key string)) (*watch, error) {
	clients, addrs, err := primariesOf(ctx, source)
	w := &watch{source: source, primaries: addrs}
	w.ctx, w.lose = context.WithCancelCause(ctx)
	for i := 0; i < len(clients) && err == nil; i++ {
		err = w.connect(clients[i].Options(), notice)
	}
	if err != nil {
		w.stop()
		return nil, err
	}
	return w, nil
}

func (w *watch) stop() {
	w.lose(nil)
	w.reading.Wait()
}

func (w *watch) connect(o *redis.Options, notice func(string)) error {
	conn, err := o.Dialer(w.ctx, "tcp", o.Addr)
	if err != nil {
		return err
	}
	l := &link{conn, make(chan error, 1)}
	context.AfterFunc(w.ctx, func() { _ = conn.Close() })
	w.links = append(w.links, l)
	w.reading.Go(func() { w.lose(fmt.Errorf("%s: %w", o.Addr, l.read(notice))) })
	hello := []string{"HELLO", "3"}
	if o.Password != "" {
		hello = append(hello, "AUTH", cmp.Or(o.Username, "default"), o.Password)
	}
	if err := w.ask(l, hello...); err != nil {
		return err
	}
	return w.ask(l, "CLIENT", "TRACKING", "ON", "BCAST")
}

// A refusal is an error reply, which sending again will not change.
type refusal string

func (r refusal) Error() string { return string(r) }

// RedisError marks it as a reply.
func (refusal) RedisError() {}

func (w *watch) ask(l *link, words ...string) error {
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

func (l *link) read(notice func(string)) error {
	const readBytes = 64 << 10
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
			l.replies <- refusal("following needs CLIENT TRACKING, of Redis 6 or later, and the source says: " + string(v.Bytes))
		case v.Kind != resp.Push:
			l.replies <- nil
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
	if _, now, err := primariesOf(w.ctx, w.source); err != nil {
		w.lose(err)
	} else if !slices.Equal(now, w.primaries) {
		w.lose(errors.New("the source has other primaries than it had"))
	}
	for _, l := range slices.Concat(w.links, w.links) {
		if err := w.ask(l, "PING"); err != nil {
			w.lose(err)
		}
	}
	return context.Cause(w.ctx)
}
