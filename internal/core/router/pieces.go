package router

import (
	"maps"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A large reply goes to another router in pieces, which that asks for one by one. So no turn at
// either end copies all of it, other calls' outcomes pass between its pieces, and it waits where
// it is charged for, rather than in the transport.

const (
	// firstPieceBytes come with the Outcome.
	firstPieceBytes = lane.LargeBytes
	// pieceBytes are asked for at a time within a region, and farPieceBytes from another.
	pieceBytes    = 1 << 20
	farPieceBytes = 16 << 20
)

// An upload is a reply that another router has yet to take all of.
type upload struct {
	reply   []byte
	until   time.Duration
	account budget.Account
}

type uploadKey struct {
	to     topology.NodeID
	number uint64
}

// keepRest leaves an outcome with only the first piece of its reply.
func (s *Shard) keepRest(r *forward.Request, m *Outcome) {
	u := &upload{reply: m.Result.Reply, until: giveUpAt(r)}
	u.account.Settle(s.budget, len(u.reply))
	if s.uploads == nil {
		s.uploads = make(map[uploadKey]*upload)
	}
	s.uploads[uploadKey{r.From, r.Number}] = u
	m.Result.Reply, m.Rest = u.reply[:firstPieceBytes], len(u.reply)-firstPieceBytes
}

func (s *Shard) onPull(from topology.NodeID, m *Pull) {
	key := uploadKey{from, m.Number}
	u := s.uploads[key]
	if u == nil {
		return
	}
	rest := u.reply[min(m.Offset, len(u.reply)):]
	if m.Bytes > 0 {
		s.env.Send(from, &Piece{Number: m.Number, Offset: m.Offset, Data: rest[:min(m.Bytes, len(rest))]})
	}
	if m.Bytes == 0 || m.Bytes >= len(rest) {
		u.account.Settle(s.budget, 0)
		delete(s.uploads, key)
	}
}

func (s *Shard) expireUploads(now time.Duration) {
	maps.DeleteFunc(s.uploads, func(_ uploadKey, u *upload) bool {
		if now >= u.until {
			u.account.Settle(s.budget, 0)
		}
		return now >= u.until
	})
}

// A download is an outstanding call's result, whose reply is still arriving.
type download struct {
	result  call.Result
	bytes   int // in all
	account budget.Account
}

// startDownload takes an outcome that has only the first piece of its reply.
func (l *leg) startDownload(s *slot, number uint64, first call.Result, rest int) {
	d := &download{result: first, bytes: len(first.Reply) + rest}
	if s.download = d; s.request.Kind.Changes() {
		d.account.Settle(l.rt.budget, d.bytes)
	} else if !d.account.Grow(l.rt.budget, d.bytes) {
		s.request.Refuse(l.rt.budget.Cause())
		return
	}
	var room []byte
	allocate := func() { room = append(make([]byte, 0, d.bytes), first.Reply...) }
	begin := func() {
		if s := l.sent.At(number); s != nil && s.download == d {
			d.result.Reply = room
			l.pull(number, d)
		}
	}
	if d.bytes > 4*pieceBytes { // clearing it takes long
		l.rt.env.Background(allocate, begin)
	} else {
		allocate()
		begin()
	}
}

func (l *leg) pull(number uint64, d *download) {
	m := &Pull{Number: number, Offset: len(d.result.Reply), Bytes: pieceBytes}
	if l.bypassing() {
		m.Bytes = farPieceBytes
	}
	l.rt.env.Send(l.target.node, m)
}

func (l *leg) onPiece(s *slot, m *Piece) {
	if s.download == nil || m.Offset != len(s.download.result.Reply) {
		return
	}
	d := s.download
	d.result.Reply, l.heardAt = append(d.result.Reply, m.Data...), l.rt.env.Now()
	if len(d.result.Reply) < d.bytes {
		l.pull(m.Number, d)
	} else {
		s.request.End(d.result)
	}
}

// endDownload lets go of a slot's download, if it has one, and of what the leader still keeps.
func (l *leg) endDownload(s *slot) {
	d := s.download
	if d == nil {
		return
	}
	if len(d.result.Reply) < d.bytes {
		l.rt.env.Send(l.target.node, &Pull{Number: s.request.Number})
	}
	d.account.Settle(l.rt.budget, 0)
	s.download = nil
}
