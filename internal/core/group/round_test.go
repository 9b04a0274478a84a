package group

import (
	"log/slog"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/balance"
)

// A trio is a whole group, on disks and a network that take no time.
type trio [topology.CellSize]*member

type member struct {
	replica
	trio  *trio
	inbox []delivery
}

type delivery struct {
	from    topology.NodeID
	message wire.Value
}

func (m *member) Send(to topology.NodeID, message wire.Value) {
	m.trio[to-1].inbox = append(m.trio[to-1].inbox, delivery{m.self, kept(message)})
}

// newTrio returns one that its first member leads.
func newTrio(tb testing.TB) *trio {
	t := new(trio)
	for i, id := range founders.Voters {
		m := &member{replica: replica{now: time.Hour}, trio: t}
		t[i] = m
		m.Group = New(Config{
			Account: new(balance.Ledger).Open(),
			Self:    id, Checkpoint: Checkpoint{Members: founders}, Log: NewLog(0, m, func(err error) { tb.Fatal(err) }), Marks: memoryMarks{},
			BatchBytes: 1 << 20, Env: &m.replica, Machine: idleMachine{}, Logger: slog.New(slog.DiscardHandler),
		})
		m.welcome(id%3+1, 5, Point{})
		m.welcome((id+1)%3+1, 5, Point{})
		m.env = m
	}
	for range 200 {
		t.pass(10 * time.Millisecond)
	}
	if t[0].LeaseEnd() == 0 {
		tb.Fatal("the first member does not lead")
	}
	return t
}

// pass lets time go by, and the members do all that follows.
func (t *trio) pass(d time.Duration) {
	for _, m := range t {
		m.now += d
		m.Tick()
	}
	for busy := true; busy; {
		for _, m := range t {
			for _, d := range m.inbox {
				m.Receive(d.from, d.message)
			}
			m.inbox = m.inbox[:0]
			m.Advance()
			for m.sync(); m.Behind(); {
				m.ApplyNext()
			}
			m.Advance()
		}
		busy = len(t[0].inbox)+len(t[1].inbox) > 0
	}
}

// BenchmarkRound commits one write on all three members.
func BenchmarkRound(b *testing.B) {
	t, data := newTrio(b), make([]byte, 300)
	b.ReportAllocs()
	for b.Loop() {
		t[0].Propose(data)
		if t.pass(4 * time.Millisecond); t[0].applied != t[0].Last() {
			b.Fatal("the entry is not committed")
		}
	}
}
