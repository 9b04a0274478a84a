package task

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// maxTasks bounds those that a node knows of. Most of them would be waiting for a turn.
const maxTasks = 64

// A Task is one on its node.
type Task struct {
	Archive *archive.Archive
	Input   json.RawMessage
	// Cluster dials the node itself, as the command's user.
	Cluster redis.Options
	// DeadlineMillis is the latest that the command has given for the task's writes.
	DeadlineMillis atomic.Int64

	progress atomic.Pointer[json.RawMessage]
	stop     context.CancelCauseFunc
	silence  *time.Timer
	ended    chan struct{}
	failure  error // set before that is closed
}

// Report replaces the progress that polls return.
func (t *Task) Report(progress any) {
	text, err := json.Marshal(progress)
	if err != nil {
		panic(err)
	}
	t.progress.Store((*json.RawMessage)(&text))
}

// A Func does one kind of task.
type Func func(context.Context, *Task) error

// A Runner runs one node's tasks. Any goroutine may use it.
type Runner struct {
	ctx     context.Context
	kinds   map[string]Func
	turns   chan struct{}
	running sync.WaitGroup

	mu    sync.Mutex
	tasks map[string]*Task
}

// NewRunner returns one that runs so many at once, until ctx ends.
func NewRunner(ctx context.Context, kinds map[string]Func, atOnce int) *Runner {
	return &Runner{ctx: ctx, kinds: kinds, turns: make(chan struct{}, atOnce), tasks: map[string]*Task{}}
}

// Wait follows the end of the runner's context.
func (r *Runner) Wait() {
	r.mu.Lock() // so that none is being started
	defer r.running.Wait()
	r.mu.Unlock()
}

var (
	errSilent   = errors.New("its command has fallen silent")
	errStopping = errors.New("the node is stopping")
)

// Start returns the id of a new task, on a node of some founding. That can connect as whoever has ordered it.
func (r *Runner) Start(kind, url string, text []byte, founding string, connect func() (net.Conn, error)) (id string, _ error) {
	var o order
	work := r.kinds[kind]
	if work == nil || json.Unmarshal(text, &o) != nil {
		return "", errors.New("HS.ADMIN " + Start + " is for Homestead's own tools, of this release")
	} else if o.Founding != founding {
		return "", errors.New("this node is of another cluster, or of another founding")
	}
	b, err := bucket.OpenWith(url, o.Credentials)
	if err != nil {
		return "", err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return "", errStopping
	} else if len(r.tasks) >= maxTasks {
		return "", errors.New("the node has too many tasks")
	}
	ctx, stop := context.WithCancelCause(r.ctx)
	id, t := rand.Text(), &Task{Input: o.Input, stop: stop, ended: make(chan struct{})}
	t.Cluster = redis.Options{Addr: "this node", DisableIdentity: true, Dialer: func(context.Context, string, string) (net.Conn, error) { return connect() }}
	t.DeadlineMillis.Store(o.DeadlineMillis)
	r.tasks[id], t.silence = t, time.AfterFunc(silenceTime, func() { r.forget(id, errSilent) })
	r.running.Go(func() {
		defer close(t.ended)
		if t.failure = r.run(ctx, t, work, b, o.Key); t.failure != nil && r.ctx.Err() != nil {
			t.failure = errStopping
		}
	})
	return id, nil
}

func (r *Runner) run(ctx context.Context, t *Task, work Func, b bucket.Bucket, key []byte) (err error) {
	select {
	case r.turns <- struct{}{}:
		defer func() { <-r.turns }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if t.Archive, err = archive.Open(ctx, archive.Existing(b), key); err != nil {
		return fmt.Errorf("%w (each node must reach the bucket, and a folder must be one shared file system on all of them)", err)
	}
	return work(ctx, t)
}

func (r *Runner) forget(id string, cause error) *Task {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.tasks[id]
	if delete(r.tasks, id); t != nil {
		t.silence.Stop()
		t.stop(cause)
	}
	return t
}

// Poll returns a task's state: as soon as it has ended, or else after a moment.
func (r *Runner) Poll(id, deadlineMillis string) ([]byte, error) {
	deadline, err := strconv.ParseInt(deadlineMillis, 10, 64)
	r.mu.Lock()
	t := r.tasks[id]
	r.mu.Unlock()
	if err != nil || t == nil {
		return nil, errors.New("the node has no such task, as it has restarted or was not polled in time")
	}
	t.silence.Reset(silenceTime)
	t.DeadlineMillis.Store(deadline)
	var s state
	select {
	case <-time.After(pollTime):
	case <-t.ended:
		r.forget(id, nil)
		if s.Ended = true; t.failure != nil {
			s.Failure = t.failure.Error()
		}
		if reply, ok := errors.AsType[redis.Error](t.failure); ok {
			s.Reply = reply.Error()
		}
	}
	if progress := t.progress.Load(); progress != nil {
		s.Progress = *progress
	}
	return json.Marshal(s)
}

// Stop returns once a task has ended.
func (r *Runner) Stop(ctx context.Context, id string) error {
	if t := r.forget(id, context.Canceled); t != nil {
		select {
		case <-t.ended:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
