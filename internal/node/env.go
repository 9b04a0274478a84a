package node

import (
	"math/rand/v2"
	"os"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/transport"
)

// world is a node's host.Env: the real clock, network and goroutines.
type world struct{ *node }

func (w world) Random() uint64 { return rand.Uint64() }

func (w world) ProcessorTime() time.Duration { return processorTime() }

func (w world) Send(to topology.NodeID, class transport.Class, frame []byte) {
	w.transport.Send(to, class, frame)
}

func (w world) Background(work, done func()) {
	job := func() {
		work()
		w.loop.deliver(host.Task(done))
	}
	select {
	case w.idleWorkers <- job:
	default:
		w.workers.Go(func() { w.work(job) })
	}
}

// work runs jobs until the node stops. Workers are kept, with their grown
// stacks, because jobs come many times a second.
func (n *node) work(job func()) {
	for ; job != nil; job = <-n.idleWorkers {
		job()
	}
}

func (w world) Post(f func()) { w.loop.post(host.Task(f)) }

// Fail exits at once. A node that cannot trust its disk or its state must not
// answer or vote again, not even to shut down.
func (w world) Fail(err error) {
	status := 0
	if headroom.NoRoom(err) && w.dismissal() != nil {
		w.logger.Warn("stopping without waiting for room on the disk", "error", err)
	} else {
		w.logger.Error("stopping: this node cannot go on safely, and the others will serve without it", "error", err)
		status = 1
	}
	w.lines.Flush()
	os.Exit(status)
}
