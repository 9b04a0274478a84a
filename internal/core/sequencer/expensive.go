package sequencer

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Every call is first given a brief run. One that needs more time, or that scans, runs in the
// background instead, and its writes are kept in a draft. Its partition's other calls are parked
// behind it, so what it read is still so when it commits. Only a handoff can come between. That may
// be the one that brings the partition here, as a brief run that is cold has checked no header. So a
// draft notes the header that it saw, and counts only under that one.
//
// Safety does not rest on the parking, though. A partition has one current draft at most, and any
// commit to the partition voids that, as does a change of feeds. A task whose draft is void starts again.

// slowTime is how long a delivery goes on to further sends, or a scrub to further entries, while the partition's other calls wait.
const slowTime = 25 * time.Millisecond

// A draft is the result of a run in the background.
type draft struct {
	header  partition.Header
	feeds   uint64 // the version of the lane's catalog
	writes  store.Draft
	reply   []byte
	report  engine.Report
	err     error
	removed []uint64 // see command.Runner.Removed
	events  []byte
	// unkept says that it was thrown away. The other two are its keeper's.
	unkept, dropped bool
	charged         int
}

// harm returns how long committing a task's draft, if it has one, will hold others up.
func (s *Sequencer) harm(t *task) time.Duration {
	if t.draft == nil {
		return 0
	}
	writes, bytes := t.draft.writes.Size()
	if !s.isLocal(t) { // so its reply goes the way of entries, or in one
		bytes += len(t.draft.reply)
	}
	return harm(writes, bytes)
}

// startDraft runs a queue's first task in the background.
func (s *Sequencer) startDraft(q *queue, t *task, now time.Duration) {
	s.Logger.Debug("running an expensive call in the background")
	r := t.Request
	if s.isLocal(t) { // whose memory is its caller's again if it ends meanwhile
		r = r.Clone()
	}
	s.dropDraft(t)
	d, fork, env, hash := &draft{feeds: s.feeds.version}, s.pending.Fork(r.Slot), s.programEnv(r, t.hash, now), t.hash
	// A read that has come for its place behind another call would only come again, if it were refused.
	env.Local = r.AnyCopy() && t.Queued
	t.draft, t.reads, q.busy, s.drafts[hash] = d, nil, true, d
	until := t.until()
	env.Late = func() bool { return s.Env.Now() >= until }
	s.Env.Expensive(t.hash, until, func() {
		var tx store.Tx
		var runner command.Runner
		var account budget.Account
		began := s.Env.Now()
		env.Slow = func() bool { return s.Env.Now()-began >= slowTime }
		env.Afford = func(bytes int) bool { return account.Grow(s.Budget, bytes) }
		d.writes, d.err = fork.Draft(&tx, func() {
			d.header, _ = Header(&tx, s.Cluster, r.Partition, hash) // the commit reads it too, and reports any error
			d.reply, d.report = runner.Run(&r.Program, &tx, env, d.reply[:0])
		})
		account.Settle(s.Budget, 0)
		if d.removed, d.events = runner.Removed(), runner.Events(); !s.keeper.keep(s.Budget, d) {
			d.writes, d.reply, d.events, d.unkept = store.Draft{}, nil, nil, true
		}
	}, func(ran bool) {
		if !ran {
			d.report.Expensive = true
		}
		s.wake(q)
	})
}

// dropDraft lets go of a task's draft, if it has one.
func (s *Sequencer) dropDraft(t *task) {
	if t.draft == nil {
		return
	}
	if s.drafts[t.hash] == t.draft {
		delete(s.drafts, t.hash)
	}
	s.keeper.release(s.Budget, t.draft)
	t.draft = nil
	s.callForDraft()
}

// stale reports that a draft was made on the other side of a handoff from a header.
func (d *draft) stale(header *partition.Header) bool {
	return d != nil && d.err == nil && (d.header.Lane != header.Lane || d.header.Moves != header.Moves)
}

// runProgram puts a task's writes in the open transaction, and its reply in the result.
func (s *Sequencer) runProgram(t *task, header *partition.Header, now time.Duration) (report engine.Report) {
	d := t.draft
	if d == nil {
		env := s.programEnv(t.Request, t.hash, now)
		env.Brevity, env.Unfenced = engine.Brief, header.Fence == 0
		s.result.Reply, report = s.runner.Run(&t.Request.Program, &s.tx, env, s.result.Reply)
		return report
	}
	if s.tx.Redo(&d.writes); len(d.reply) >= lane.LargeBytes {
		s.result.Reply = d.reply
	} else {
		s.result.Reply = append(s.result.Reply, d.reply...)
	}
	return d.report
}

// damaged reports that a task's draft could not be made, and so never will be.
func (s *Sequencer) damaged(t *task) (cause string) {
	if t.draft == nil || !s.failed(t.draft.err) {
		return ""
	}
	return call.DataDamaged
}
