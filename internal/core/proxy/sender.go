package proxy

import (
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// Patience is how long a batch waits for its answer. It is short, as the connection's other requests wait too.
	Patience = 25 * time.Millisecond
	// probeInterval is how often a node that has missed that is tried again, with no reads.
	probeInterval = 100 * time.Millisecond
	// maxBatches may be under way, which bounds the memory of their replies.
	maxBatches = 1024
)

// A Batch is a stream's reads for one node.
type Batch struct {
	Reads
	Node topology.NodeID
	// Done is called once, when the reads have all the replies that they will get. It must not block.
	Done func()
}

// A Sender has a process's batches that are under way.
type Sender struct {
	send func(topology.NodeID, *Reads)
	sent ring.Queue[question]
	// slow has the nodes that are not waited for, and when each may be probed.
	slow map[topology.NodeID]time.Duration
}

type question struct {
	batch *Batch // nil once it has ended
	dueAt time.Duration
}

// NewSender takes a random number, so that no answer to an earlier process fits. Its send must not keep a message.
func NewSender(random uint64, send func(topology.NodeID, *Reads)) *Sender {
	return &Sender{send: send, sent: ring.From[question](random >> 1), slow: make(map[topology.NodeID]time.Duration)}
}

// Send starts a batch on its way.
func (s *Sender) Send(b *Batch, now time.Duration) {
	node := b.Node
	probeAt, slow := s.slow[node]
	if slow || s.sent.Len() >= maxBatches {
		if b.Done(); !slow || now < probeAt {
			return
		}
		b, s.slow[node] = &Batch{Node: node, Done: func() {}}, now+probeInterval
	}
	b.Number = s.sent.Push(question{b, now + Patience})
	s.send(node, &b.Reads)
}

// Receive takes an answer, and keeps its replies.
func (s *Sender) Receive(from topology.NodeID, m *Reads) {
	q := s.sent.At(m.Number)
	if q == nil || q.batch == nil || q.batch.Node != from || len(q.batch.All) != len(m.All) {
		return
	}
	b := q.batch
	for i := range m.All {
		r, answer := &b.All[i], &m.All[i]
		if r.Reply, r.Branch = answer.Reply, answer.Branch; r.InSession {
			r.Seen = answer.Seen
		}
	}
	q.batch = nil
	delete(s.slow, from)
	b.Done()
}

// Advance gives up on the batches that are overdue, and returns when it next has to be called.
func (s *Sender) Advance(now time.Duration) (next time.Duration) {
	for ; s.sent.Len() > 0; s.sent.Pop() {
		switch q := s.sent.Front(); {
		case q.batch == nil:
		case now < q.dueAt:
			return q.dueAt
		default:
			if _, known := s.slow[q.batch.Node]; !known {
				s.slow[q.batch.Node] = now
			}
			q.batch.Done()
		}
	}
	return math.MaxInt64
}
