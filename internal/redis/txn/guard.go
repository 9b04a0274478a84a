package txn

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
)

// TryAgain starts the reply to a request that did not run, and might if sent again.
//
// The colon keeps stock clients from doing that by themselves. They take the bare
// word for a slot in migration, and resend whole pipelines, or a transaction without
// its WATCH.
const TryAgain = "TRYAGAIN: "

// The errors of a Guard.
const (
	ErrClosing     Error = TryAgain + "the node is closing its connections"
	errParted      Error = TryAgain + "this transaction came without a WATCH, and its client may have left that on another connection"
	errHalfParted  Error = TryAgain + "this transaction may have had an earlier WATCH, on another connection"
	errForgotten   Error = TryAgain + "all of this shard's nodes in the region have restarted or failed, and this transaction may have had a WATCH before that"
	ErrUnconfirmed Error = TryAgain + "another node has not answered in time, and a WATCH could be lost without it"
	ErrLeftOver    Error = TryAgain + "this connection was watching a key in another slot: a WATCH needs its transaction's hash tag"
	errManyWatches Error = TryAgain + "too many of this node's connections are watching keys"
)

// A Host is the rest of a connection.
type Host interface {
	Now() time.Duration
	Traits() library.Traits
	// Transaction returns nil outside WATCH and MULTI.
	Transaction() *Transaction
	SetTransaction(*Transaction)
	// HeardAt returns when the latest input came, and so that must be read at once while the guard is Listening.
	HeardAt() time.Duration
	// Offsets is that of a route.Conn, and only for a connection that is Routed.
	Offsets() (taken, read uint64)
	// Unheard reports whether the client may have given up on its replies.
	Unheard() bool
	Stopping() bool
	// Ask waits for the report, or returns why there is none.
	Ask(watches.Request) (*watches.Report, error)

	// Any goroutine may call these. Clock is Now to the moment, and Departed reports whether the client has closed its side.
	Clock() time.Duration
	OpenFor() time.Duration
	Departed() bool
}

// A Guard is a connection's side of package watches, which finds the transactions that have been parted from their WATCH.
type Guard struct {
	Host   Host
	Ledger *watches.Ledger
	// Routed says that the connection came to the cluster port, and Gateway that its process is one.
	Routed, Gateway bool

	// id is that of the WATCH in the ledger, for as long as tx lasts.
	id    uint64
	tx    *Transaction
	first uint64 // see watches.Watch
	// heardAt is when a request last came while there was one.
	heardAt atomic.Int64
	// surveys were asked for when surveyedBytes of the input had come, and so serve every transaction in them.
	surveys       []*watches.Report
	surveyedBytes uint64
	// warnedAt is when it last had a transaction refused for a cell's restart, by the first slot of that.
	warnedAt map[topology.Slot]time.Duration
	// transacted says that it has had an EXEC, which would have ended any WATCH that its client had brought along.
	transacted bool
	// displaced has each WATCH that another slot's transaction has ended, oldest first.
	displaced []displaced
}

// A displaced WATCH has its Key and First.
type displaced struct {
	key   watches.Key
	first uint64
}

// maxDisplaced is far more than the transactions that callers can usefully interleave on one connection.
const maxDisplaced = 1024

func (g *Guard) has(trait library.Traits) bool { return g.Host.Traits().Has(trait) }

// Listening reports whether it has told of a WATCH. Input that lay unread would make that seem heard from, when its
// client may have gone on over another connection.
func (g *Guard) Listening() bool { return g.id != 0 }

// Obstruct dooms the connection's transaction, or its next.
func (g *Guard) Obstruct(why error) {
	if g.Host.Transaction() == nil {
		g.Host.SetTransaction(new(Transaction))
	}
	g.Host.Transaction().Obstacle = why
}

// Watch precedes the capture of a WATCH's versions, outside MULTI. One function opens a transaction, unless the node is
// closing, and the other counts the keys toward its limits.
func (g *Guard) Watch(keys [][]byte, begin func() bool, reserve func([][]byte) error) error {
	leftOver := g.AbandonsFor(keys) && g.Host.Transaction().WatchedAcross()
	displaces := (leftOver || !g.AbandonsFor(keys)) && g.Displaces(partition.Of(keys[0]))
	if displaces || g.AbandonsFor(keys) {
		g.Host.SetTransaction(nil)
	}
	if g.Host.Transaction() == nil && !begin() {
		g.Obstruct(ErrClosing)
		g.Host.Transaction().LeftOver = leftOver
		return ErrClosing
	}
	tx := g.Host.Transaction()
	if tx.Doubted = tx.Doubted || displaces; leftOver {
		tx.Obstacle, tx.LeftOver = ErrLeftOver, true
	}
	var err error = ErrCrossSlot
	if tx.Join(keys) {
		err = reserve(keys)
	}
	if err == nil && g.id != 0 && g.tx == tx {
		return nil
	} else if err == nil {
		if err = g.announce(tx, keys); err != nil { // so that the next is not taken for told
			g.Ledger.End(g.Keep())
		}
	}
	if err != nil {
		tx.Obstacle = err
	}
	return err
}

// AbandonsFor reports whether every WATCH so far has failed, gone astray or been followed by one in another partition,
// and the client has gone on to another still. Pools reuse such a connection without UNWATCH.
func (g *Guard) AbandonsFor(keys [][]byte) bool {
	tx := g.Host.Transaction()
	return tx != nil && tx.Elsewhere(keys) && (!tx.Guarded() || g.wentAstray() || tx.WatchedAcross())
}

// mayPart reports whether the client may send a WATCH and its transaction on different connections.
func (g *Guard) mayPart() bool {
	return g.reconnects() || g.Routed && !g.has(library.PinsTransactions)
}

// reconnects reports whether it is known to do so when a connection ends. Any other loses a WATCH only with its node.
func (g *Guard) reconnects() bool {
	return g.has(library.ForgetsWatches) || g.Routed && g.has(library.ClosesTogether)
}

// watchKey differs between clients that cannot be the same.
func (g *Guard) watchKey(name []byte) watches.Key {
	key := xxhash.Sum64(name)
	switch {
	case !g.reconnects():
		key += 3
	case g.has(library.ClosesTogether):
		key += 2
	case g.Routed:
		key++
	}
	return watches.Key(max(key, 1))
}

// announce precedes the reply to a WATCH.
func (g *Guard) announce(tx *Transaction, keys [][]byte) error {
	if g.end(); !g.mayPart() {
		return nil
	}
	key, first := g.watchKey(tx.Partition), redirect.Digest(keys)|1
	g.heardAt.Store(int64(g.Host.HeardAt()))
	watch := watches.Watch{
		Key: key, Slot: partition.Slot(tx.Partition), First: first, Roams: g.Routed && g.has(library.ForgetsWatches),
		Abandoned: func() bool { return false }, Quiet: func() time.Duration { return 0 },
	}
	if g.reconnects() {
		watch.Abandoned = g.Host.Departed
		watch.Quiet = func() time.Duration { return g.Host.Clock() - time.Duration(g.heardAt.Load()) }
	}
	g.id, g.tx = g.Ledger.Open(watch), tx
	if earlier, found := g.takeDisplaced(key); found && earlier != first {
		tx.Obstacle = errHalfParted
	}
	if g.first, tx.Astray = first, false; g.id == 0 {
		return errManyWatches
	}
	request := watches.Request{Slot: watch.Slot, Watch: g.id}
	if g.Routed || !g.transacted {
		request.Claim, request.First, request.Opening = key, first, !g.transacted
	}
	report, err := g.Host.Ask(request)
	switch {
	case err != nil:
		return err
	case report.Alone && (!g.Gateway || report.Unwatched): // a gateway's client has no other door, but no node would note the first
		return ErrUnconfirmed
	case report.Met:
		tx.Obstacle = errHalfParted
	case request.Claim != 0:
		tx.Obstacle = cmp.Or(tx.Obstacle, g.unvouched(report))
	}
	return nil
}

// unvouched returns the error for a transaction, if nobody who answered would know of an earlier WATCH. That may be the
// first on a new connection, or the next on one that has outlived the cell's nodes, as maps may have turned it here.
func (g *Guard) unvouched(report *watches.Report) error {
	age := g.Host.OpenFor()
	switch {
	case !g.transacted && report.Alone && !report.Unwatched:
		return ErrUnconfirmed
	case !g.transacted && report.Forgot(age):
		return errForgotten
	case !g.Routed || report.Restarted == 0 || age <= report.Restarted:
		return nil
	}
	if at, warned := g.warnedAt[report.Slots.First]; warned && g.Host.Now()-at < report.Restarted && report.Restarted >= watches.RefusalTime {
		return nil
	}
	if g.warnedAt == nil {
		g.warnedAt = make(map[topology.Slot]time.Duration)
	}
	g.warnedAt[report.Slots.First] = g.Host.Now()
	return errForgotten
}

// Keep leaves a WATCH in the ledger until its EXEC has a reply, as a client that gets none sends that again by itself.
// It returns the id for Answer, or zero.
func (g *Guard) Keep() (id uint64) {
	id, g.id, g.tx = g.id, 0, nil
	return id
}

// Answer ends a WATCH whose EXEC has a reply, unless its client may have given up waiting for that.
func (g *Guard) Answer(id uint64) {
	if g.losesWatch() && g.Host.Unheard() {
		g.Ledger.Lose(id)
	} else {
		g.Ledger.End(id)
	}
}

// losesWatch reports whether the end of the connection would lose its WATCH.
func (g *Guard) losesWatch() bool { return g.reconnects() || g.Host.Stopping() }

// end takes a WATCH from the ledger, if its transaction is over.
func (g *Guard) end() {
	if g.id != 0 && g.tx != g.Host.Transaction() {
		g.Ledger.End(g.id)
		g.id, g.tx = 0, nil
	}
}

// Lose is for a connection on which no transaction will follow.
func (g *Guard) Lose() {
	if g.id != 0 && g.tx == g.Host.Transaction() && g.tx.Watching() && g.losesWatch() {
		g.Ledger.Lose(g.id)
	} else if g.id != 0 {
		g.Ledger.End(g.id)
	}
	g.id, g.tx = 0, nil
}

// Follow follows each request. Without cluster ports, READONLY and READWRITE are how ioredis shows that a map has
// turned it from one node to another.
func (g *Guard) Follow(spec *command.Spec) {
	if g.id == 0 && (spec == nil || spec.Flags&command.Connection == 0) {
		return
	}
	if g.id != 0 {
		g.heardAt.Store(int64(g.Host.HeardAt()))
	}
	g.transacted = g.transacted || spec != nil && spec.Name == "exec"
	switch {
	case spec == nil || g.Host.Transaction().InMulti():
	case spec.Name == "exec" && g.id != 0 && g.tx != g.Host.Transaction() && g.tx.Guarded(): // and so it has not run
		g.Answer(g.id)
		g.id, g.tx = 0, nil
	case spec.Name == "quit":
		g.Host.SetTransaction(nil)
	case g.Routed || !g.mayPart():
	case spec.Name == "readonly" && g.Host.Transaction() != nil:
		g.Lose()
		g.Host.Transaction().Astray = true
	case spec.Name == "readwrite":
		g.transacted = false
	}
	g.end()
}

// wentAstray reports whether the transaction of the open WATCH seems to have gone to another node.
func (g *Guard) wentAstray() bool {
	return g.Host.Transaction().Astray || g.id != 0 && g.Ledger.Claimed(g.id)
}

// MayBeLeftOver reports whether there is a WATCH in another slot than a partition's, which its client may have given
// up. ioredis sends UNWATCH to any node.
func (g *Guard) MayBeLeftOver(name []byte) bool {
	tx := g.Host.Transaction()
	return g.Routed && g.has(library.ForgetsWatches) && tx != nil && tx.Watching() && partition.Slot(tx.Partition) != partition.Slot(name)
}

// Displaces is MayBeLeftOver for a request that ends that WATCH. It may be another caller's, whose transaction must then be refused.
func (g *Guard) Displaces(name []byte) bool {
	if !g.MayBeLeftOver(name) {
		return false
	}
	key := g.watchKey(g.Host.Transaction().Partition)
	g.takeDisplaced(key)
	g.displaced = append(g.displaced[max(0, len(g.displaced)+1-maxDisplaced):], displaced{key, g.first})
	return true
}

func (g *Guard) takeDisplaced(key watches.Key) (first uint64, found bool) {
	i := slices.IndexFunc(g.displaced, func(d displaced) bool { return d.key == key })
	if i >= 0 {
		first = g.displaced[i].first
		g.displaced = slices.Delete(g.displaced, i, i+1)
	}
	return first, i >= 0
}

// Seek precedes a transaction, and returns an error if that may have been parted from its WATCH.
func (g *Guard) Seek(tx *Transaction) (err error) {
	first := !g.transacted
	if !g.mayPart() || tx.Guarded() || !g.Routed && !first {
		return nil
	}
	key := g.watchKey(tx.Partition)
	if _, found := g.takeDisplaced(key); found {
		return errParted
	}
	var report *watches.Report
	slot := partition.Slot(tx.Partition)
	if !first {
		report, err = g.survey(slot)
	}
	if err == nil && (report == nil || report.Suspect(key)) {
		report, err = g.Host.Ask(watches.Request{Slot: slot, Claim: key, Opening: first})
	}
	switch {
	case err != nil:
		return err
	case report.Met:
		return errParted
	}
	return g.unvouched(report)
}

// survey lets the transactions of a pipeline share a round trip for each cell. It has no report for one that comes alone.
func (g *Guard) survey(slot topology.Slot) (*watches.Report, error) {
	taken, read := g.Host.Offsets()
	if taken > g.surveyedBytes {
		g.surveys, g.surveyedBytes = nil, read
	}
	if i := slices.IndexFunc(g.surveys, func(s *watches.Report) bool { return s.Slots.Has(slot) }); i >= 0 {
		return g.surveys[i], nil
	}
	if taken >= g.surveyedBytes {
		return nil, nil
	}
	report, err := g.Host.Ask(watches.Request{Slot: slot, Survey: true})
	if err == nil {
		g.surveys = append(g.surveys, report)
	}
	return report, err
}
