package server

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/redis/session"
	"github.com/homestead-db/homestead/internal/redis/txn"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// This file is a connection's side of package watches, which finds the transactions that have been parted from their WATCH.

const (
	errParted      refusal = tryAgain + "this transaction came without a WATCH, and its client may have left that on another connection"
	errHalfParted  refusal = tryAgain + "this transaction may have had an earlier WATCH, on another connection"
	errForgotten   refusal = tryAgain + "all of this shard's nodes in the region have restarted or failed, and this transaction may have had a WATCH before that"
	errUnconfirmed refusal = tryAgain + "another node has not answered in time, and a WATCH could be lost without it"
	errLeftOver    refusal = tryAgain + "this connection was watching a key in another slot: a WATCH needs its transaction's hash tag"
	errManyWatches refusal = tryAgain + "too many of this node's connections are watching keys"
)

// watching is what a connection has told and asked the region.
type watching struct {
	// id is that of the WATCH in the server's ledger, for as long as tx lasts.
	id uint64
	tx *txn.Transaction
	// heardAt is when a request last came while there was one.
	heardAt atomic.Int64
	// surveys were asked for when surveyedBytes of the input had come, and so serve every transaction in them.
	surveys       []*watches.Report
	surveyedBytes uint64
	// warnedAt is when it last had a transaction refused for a cell's restart, by the first slot of that.
	warnedAt map[topology.Slot]time.Duration
	// transacted says that it has had an EXEC, which would have ended any WATCH that its client had brought along.
	transacted bool
	// displaced has the key of each WATCH that another slot's transaction has ended, oldest first.
	displaced []watches.Key
}

// maxDisplaced is far more than the transactions that callers can usefully interleave on one connection.
const maxDisplaced = 1024

// mayPart reports whether the client may send a WATCH and its transaction on different connections.
func (c *conn) mayPart() bool {
	return c.reconnects() || c.routing != nil && !c.has(library.PinsTransactions)
}

// reconnects reports whether it is known to do so when a connection ends. Any other loses a WATCH only with its node.
func (c *conn) reconnects() bool {
	return c.has(library.ForgetsWatches) || c.routing != nil && c.has(library.ClosesTogether)
}

// watchKey differs between clients that cannot be the same.
func (c *conn) watchKey(name []byte) watches.Key {
	key := xxhash.Sum64(name)
	switch {
	case !c.reconnects():
		key += 3
	case c.has(library.ClosesTogether):
		key += 2
	case c.routing != nil:
		key++
	}
	return watches.Key(max(key, 1))
}

// announceWatch precedes the reply to a WATCH.
func (c *conn) announceWatch(keys [][]byte) error {
	w := &c.watching
	if c.endWatch(); !c.mayPart() || w.id != 0 {
		return nil
	}
	key, first := c.watchKey(c.tx.Partition), redirect.Digest(keys)|1
	w.heardAt.Store(int64(c.input.Arrived))
	watch := watches.Watch{
		Key: key, Slot: partition.Slot(c.tx.Partition), First: first, Roams: c.routing != nil && c.has(library.ForgetsWatches),
		Abandoned: func() bool { return false }, Quiet: func() time.Duration { return 0 },
	}
	if c.reconnects() {
		watch.Abandoned = func() bool { return c.socket.HungUp() || c.departed() }
		watch.Quiet = func() time.Duration { return poll.Now() - time.Duration(w.heardAt.Load()) }
	}
	w.id, w.tx = c.server.watches.Open(watch), c.tx
	w.takeDisplaced(key)
	if c.tx.Astray = false; w.id == 0 {
		return errManyWatches
	}
	request := watches.Request{Slot: watch.Slot, Watch: w.id}
	if c.routing != nil || !w.transacted {
		request.Claim, request.First, request.Opening = key, first, !w.transacted
	}
	report, err := c.askOfWatches(request)
	switch {
	case err != nil:
		return err
	case report.Alone && (c.server.options.Self.ID != 0 || report.Unwatched): // a gateway's client has no other door, but no node would note the first
		return errUnconfirmed
	case report.Met:
		c.tx.Obstacle = errHalfParted
	case request.Claim != 0:
		c.tx.Obstacle = cmp.Or(c.tx.Obstacle, c.unvouched(report))
	}
	return nil
}

// unvouched returns the error for a transaction, if nobody who answered would know of an earlier WATCH. That may be the
// first on a new connection, or the next on one that has outlived the cell's nodes, as maps may have turned it here.
func (c *conn) unvouched(report *watches.Report) error {
	w, age := &c.watching, c.openFor()
	switch {
	case !w.transacted && report.Alone && !report.Unwatched:
		return errUnconfirmed
	case !w.transacted && report.Forgot(age):
		return errForgotten
	case c.routing == nil || report.Restarted == 0 || age <= report.Restarted:
		return nil
	}
	if at, warned := w.warnedAt[report.Slots.First]; warned && c.now-at < report.Restarted && report.Restarted >= watches.RefusalTime {
		return nil
	}
	if w.warnedAt == nil {
		w.warnedAt = make(map[topology.Slot]time.Duration)
	}
	w.warnedAt[report.Slots.First] = c.now
	return errForgotten
}

// keepWatchFor leaves a WATCH in the ledger until its EXEC has a reply. A client that gets none sends it again, by itself.
func (c *conn) keepWatchFor(s *shape) {
	id, render := c.watching.id, s.render
	if id == 0 {
		return
	}
	if c.watching.id, c.watching.tx = 0, nil; render == nil {
		render = appendResult
	}
	s.render = func(out []byte, result *call.Result) []byte {
		c.answerWatch(id)
		return render(out, result)
	}
}

// answerWatch ends a WATCH whose EXEC has a reply, unless its client may have given up waiting for that.
func (c *conn) answerWatch(id uint64) {
	if c.losesWatch() && (c.socket.HungUp() || c.socket.Failed() || c.output.Aborted() || c.late()) {
		c.server.watches.Lose(id)
	} else {
		c.server.watches.End(id)
	}
}

// losesWatch reports whether the end of the connection would lose its WATCH.
func (c *conn) losesWatch() bool { return c.reconnects() || c.server.stopping.Err() != nil }

// endWatch takes a WATCH from the ledger, if its transaction is over.
func (c *conn) endWatch() {
	if w := &c.watching; w.id != 0 && w.tx != c.tx {
		c.server.watches.End(w.id)
		w.id, w.tx = 0, nil
	}
}

// loseWatch is for a connection on which no transaction will follow.
func (c *conn) loseWatch() {
	if w := &c.watching; w.id != 0 && w.tx == c.tx && w.tx.Watching() && c.losesWatch() {
		c.server.watches.Lose(w.id)
	} else if w.id != 0 {
		c.server.watches.End(w.id)
	}
	c.watching.id, c.watching.tx = 0, nil
}

// followWatch follows each request. Without cluster ports, READONLY and READWRITE are how ioredis shows that a map has
// turned it from one node to another.
func (c *conn) followWatch(spec *command.Spec) {
	w := &c.watching
	if w.id != 0 {
		w.heardAt.Store(int64(c.input.Arrived))
	}
	w.transacted = w.transacted || spec != nil && spec.Name == "exec"
	switch {
	case spec == nil || c.inMulti():
	case spec.Name == "exec" && w.id != 0 && w.tx != c.tx && w.tx.Guarded(): // and so it has not run
		c.answerWatch(w.id)
		w.id, w.tx = 0, nil
	case spec.Name == "quit":
		c.tx = nil
	case c.routing != nil || !c.mayPart():
	case spec.Name == "readonly" && c.tx != nil:
		c.loseWatch()
		c.tx.Astray = true
	case spec.Name == "readwrite":
		w.transacted = false
	}
	c.endWatch()
}

// watchWentAstray reports whether the transaction of the open WATCH seems to have gone to another node.
func (c *conn) watchWentAstray() bool {
	return c.tx.Astray || c.watching.id != 0 && c.server.watches.Claimed(c.watching.id)
}

// mayBeLeftOver reports whether there is a WATCH in another slot than a partition's, which its client may have given
// up. ioredis sends UNWATCH to any node.
func (c *conn) mayBeLeftOver(name []byte) bool {
	tx := c.tx
	return c.routing != nil && c.has(library.ForgetsWatches) && tx != nil && tx.Guarded() && partition.Slot(tx.Partition) != partition.Slot(name)
}

// displacesWatch is mayBeLeftOver for a request that ends that WATCH. It may be another caller's, whose transaction must then be refused.
func (c *conn) displacesWatch(name []byte) bool {
	if !c.mayBeLeftOver(name) {
		return false
	}
	w, key := &c.watching, c.watchKey(c.tx.Partition)
	w.takeDisplaced(key)
	w.displaced = append(w.displaced[max(0, len(w.displaced)+1-maxDisplaced):], key)
	return true
}

func (w *watching) takeDisplaced(key watches.Key) (found bool) {
	i := slices.Index(w.displaced, key)
	if i >= 0 {
		w.displaced = slices.Delete(w.displaced, i, i+1)
	}
	return i >= 0
}

// seekWatch precedes a transaction, and returns an error if that may have been parted from its WATCH.
func (c *conn) seekWatch(tx *txn.Transaction) (err error) {
	w, r := &c.watching, c.routing
	first := !w.transacted
	if !c.mayPart() || tx.Guarded() || r == nil && !first {
		return nil
	}
	key := c.watchKey(tx.Partition)
	if w.takeDisplaced(key) {
		return errParted
	}
	var report *watches.Report
	slot := partition.Slot(tx.Partition)
	if !first {
		report, err = c.surveyWatches(slot)
	}
	if err == nil && (report == nil || report.Suspect(key)) {
		report, err = c.askOfWatches(watches.Request{Slot: slot, Claim: key, Opening: first})
	}
	switch {
	case err != nil:
		return err
	case report.Met:
		return errParted
	}
	return c.unvouched(report)
}

// surveyWatches lets the transactions of a pipeline share a round trip for each cell. It has no report for one that comes alone.
func (c *conn) surveyWatches(slot topology.Slot) (*watches.Report, error) {
	w, r := &c.watching, c.routing
	if r.ranBytes > w.surveyedBytes {
		w.surveys, w.surveyedBytes = nil, r.readBytes
	}
	if i := slices.IndexFunc(w.surveys, func(s *watches.Report) bool { return s.Slots.Has(slot) }); i >= 0 {
		return w.surveys[i], nil
	}
	if r.ranBytes >= w.surveyedBytes {
		return nil, nil
	}
	report, err := c.askOfWatches(watches.Request{Slot: slot, Survey: true})
	if err == nil {
		w.surveys = append(w.surveys, report)
	}
	return report, err
}

func (c *conn) openFor() time.Duration { return time.Since(c.opened) }

func (c *conn) askOfWatches(request watches.Request) (*watches.Report, error) {
	if c.server.options.Backend.Founding() == 0 { // so it can ask nobody yet
		return nil, refusal(tryAgain + session.ErrUnfounded.Error())
	}
	request.Age = c.openFor
	var report atomic.Pointer[watches.Report]
	c.server.options.Backend.AskOfWatches(request, func(r watches.Report) {
		report.Store(&r)
		c.task.Wake()
	})
	deadline := max(c.since()+c.server.limits.maxWaitTime, c.now+c.server.limits.passingTime)
	defer c.wakeAt(deadline).Stop()
	c.awaitInTime(func() bool { return report.Load() != nil || c.now >= deadline || c.output.Aborted() })
	if came := report.Load(); came != nil {
		return came, nil
	}
	return nil, errUnconfirmed
}

// reportWatches tells the other nodes which transactions have ended, or they would take those for lost with this one.
func (s *Server) reportWatches(ctx context.Context) {
	ctx, told := context.WithTimeout(ctx, askingTime)
	defer told()
	s.options.Backend.AskOfWatches(watches.Request{Last: true}, func(watches.Report) { told() })
	<-ctx.Done()
}
