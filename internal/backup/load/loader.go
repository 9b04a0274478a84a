package load

import (
	"context"
	"slices"
	"sync"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/partition"
)

// BatchWrites is the most that a worker sends at once.
const BatchWrites = 512

// A Loader runs writes on a Homestead in the background, each partition's in their order. Any may run twice in a row.
// One goroutine uses it.
type Loader struct {
	// BatchBytes is about the most that a worker sends at once. So Workers times that cross in a round trip.
	BatchBytes int

	ctx     context.Context
	fail    context.CancelCauseFunc
	server  *Server
	queues  [Workers]queue
	running [Workers]sync.WaitGroup
}

// A queue is the writes that one worker will send next.
type queue struct {
	commands   []Command
	judges     []Judge
	partitions []uint64 // their hashes
	bytes      int
}

// A Judge is given a write's answer, on any goroutine. Its error ends the loader.
type Judge func(answer *redis.Cmd) error

// NewLoader returns one, which ends with the context or at its first error.
func (s *Server) NewLoader(ctx context.Context) *Loader {
	l := &Loader{server: s, BatchBytes: pieceBytes}
	l.ctx, l.fail = context.WithCancelCause(ctx)
	return l
}

// Do queues a write, whose second word is in the named partition. It keeps the command, and waits if there is no room.
// Without a judge, an error reply ends the loader.
func (l *Loader) Do(name []byte, write Command, judge Judge) error {
	hash := partition.Hash(name)
	worker := int(hash % Workers)
	q := &l.queues[worker]
	if len(q.commands) == BatchWrites || q.bytes > l.BatchBytes || slices.Contains(q.partitions, hash) {
		l.send(worker)
	}
	q.commands, q.judges, q.partitions = append(q.commands, write), append(q.judges, judge), append(q.partitions, hash)
	q.bytes += BytesOf(write)
	return context.Cause(l.ctx)
}

// BytesOf returns the size of a command's binary words.
func BytesOf(c Command) (bytes int) {
	for _, word := range c {
		text, _ := word.([]byte)
		bytes += len(text)
	}
	return bytes
}

func (l *Loader) send(worker int) {
	q := l.queues[worker]
	l.queues[worker] = queue{}
	if l.running[worker].Wait(); l.ctx.Err() != nil {
		return
	}
	l.running[worker].Go(func() {
		answers, err := l.server.Run(l.ctx, q.commands)
		for i := 0; i < len(answers) && err == nil; i++ {
			if q.judges[i] == nil {
				err = succeeded(answers[i])
			} else {
				err = q.judges[i](answers[i])
			}
		}
		if err != nil {
			l.fail(err)
		}
	})
}

// Flush waits until every write so far is confirmed.
func (l *Loader) Flush() error {
	for worker := range l.queues {
		l.send(worker)
	}
	for worker := range l.running {
		l.running[worker].Wait()
	}
	return context.Cause(l.ctx)
}
