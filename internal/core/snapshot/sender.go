package snapshot

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
)

const (
	// Patience is how long a snapshot is kept for a receiver that gets no further. It
	// outlasts the restart of a region.
	Patience = time.Minute
	// maxUploads is enough for every other member and region at once.
	maxUploads = 12
	// minPieceBytes is the least that is worth cutting off a chunk. Any link carries it in time.
	minPieceBytes = 32 << 10
)

// A Source is a store's content at one moment. Any goroutine may use it.
type Source interface {
	// Chunk returns the next maxBytes or so after a cursor, and the cursor after those.
	// The same arguments give the same chunk.
	Chunk(cursor []byte, maxBytes int) (effects, next []byte, err error)
	// Share estimates how much of the content comes before a cursor, from 0 to 1.
	Share(cursor []byte) float64
	Close()
}

// Nothing is a Source without content.
type Nothing struct{}

// Chunk implements Source.
func (Nothing) Chunk([]byte, int) (effects, next []byte, err error) { return nil, nil, nil }

// Share implements Source.
func (Nothing) Share([]byte) float64 { return 1 }

// Close implements Source.
func (Nothing) Close() {}

// Env is what a sender needs from its host.
type Env interface {
	Now() time.Duration
	Random() uint64
	// Background runs work on another goroutine, and then done on the host's.
	Background(work, done func())
}

// An Upload is a snapshot that is being sent.
type Upload struct {
	Source Source
	// Meta describes the content, and Applied says how far that has applied each lane.
	Meta    []byte
	Applied lane.Vector

	opener  uint64  // the stream that asked for it
	request Request // the last
	heardAt time.Duration
	send    func(*Chunk)

	next       Position
	cut        Cut
	large      *reading // the chunk that cut is in, if it is at hand
	ended      bool     // the last chunk has been sent
	reading    bool
	closed     bool
	furthest   int64 // that the receiver has got
	progressAt time.Duration
}

// A reading is what one read of a Source gave.
type reading struct {
	effects, next []byte
	readBytes     int
}

// ProgressAt returns when the receiver last got further.
func (u *Upload) ProgressAt() time.Duration { return u.progressAt }

// Closed reports whether the snapshot has been let go of.
func (u *Upload) Closed() bool { return u.closed }

// A Sender serves one replica's snapshots.
type Sender struct {
	env        Env
	chunkBytes int
	failed     func(error)
	uploads    []*Upload
}

// NewSender returns a sender of chunks of up to chunkBytes, which tells failed of any
// that cannot be read.
func NewSender(env Env, chunkBytes int, failed func(error)) *Sender {
	return &Sender{env: env, chunkBytes: chunkBytes, failed: failed}
}

// Receive acts on a request, and answers through send. If that takes a new snapshot it
// calls open, which returns nil if it has none that meets the request's needs.
func (s *Sender) Receive(m *Request, open func() *Upload, send func(*Chunk)) {
	u, now := s.find(m, open), s.env.Now()
	if u == nil || !u.Applied.Covers(&m.Needs) {
		if !m.Done {
			send(&Chunk{Kind: Refusal, Stream: m.Stream})
		}
		return
	}
	if m.Offset > u.furthest {
		u.furthest, u.progressAt = m.Offset, now
	}
	if m.Done {
		s.close(u)
		return
	}
	if m.Stream != u.request.Stream {
		u.next, u.cut, u.large, u.ended = Position{u.next.Snapshot, m.Cursor, m.Offset}, m.Cut, nil, false
	} else if m.SentAt < u.request.SentAt {
		return
	}
	u.request, u.heardAt, u.send = *m, now, send
	if m.Probe {
		send(&Chunk{Position: u.next, Cut: u.cut, Kind: Mark, Stream: m.Stream})
	}
	s.read(u)
}

func (s *Sender) find(m *Request, open func() *Upload) *Upload {
	for _, u := range s.uploads {
		if m.Snapshot == u.next.Snapshot || m.Snapshot == 0 && m.Stream == u.opener {
			return u
		}
	}
	if m.Snapshot != 0 || m.Done {
		return nil
	}
	u := open()
	if u == nil {
		return nil
	}
	if len(s.uploads) == maxUploads {
		s.close(slices.MinFunc(s.uploads, func(a, b *Upload) int { return cmp.Compare(a.progressAt, b.progressAt) }))
	}
	u.opener, u.next.Snapshot, u.progressAt = m.Stream, ID(s.env.Random()|1), s.env.Now()
	s.uploads = append(s.uploads, u)
	return u
}

// read sends the next chunk, and so on up to the limit. They leave one by one, since
// a window's worth in one frame would be of no use until all of it had arrived.
func (s *Sender) read(u *Upload) {
	for u.large != nil && u.next.Offset < u.request.Limit {
		u.deliver(u.large, s.pieceBytes(u), s.env.Now())
	}
	if u.reading || u.ended || u.next.Offset >= u.request.Limit {
		return
	}
	u.reading = true
	at, stream, c := u.next, u.request.Stream, &reading{readBytes: cmp.Or(u.cut.ReadBytes, s.pieceBytes(u))}
	var err error
	s.env.Background(func() { c.effects, c.next, err = u.Source.Chunk(at.Cursor, c.readBytes) }, func() {
		switch u.reading = false; {
		case u.closed:
		case err != nil:
			s.close(u)
			s.failed(err)
		default:
			if stream == u.request.Stream && at.Offset == u.next.Offset {
				u.deliver(c, s.pieceBytes(u), s.env.Now())
			}
			s.read(u)
		}
	})
}

func (s *Sender) pieceBytes(u *Upload) int { return max(1, min(u.request.ChunkBytes, s.chunkBytes)) }

// deliver sends what is left of a chunk, or a piece if that is far more than was asked for.
func (u *Upload) deliver(c *reading, pieceBytes int, now time.Duration) {
	m := &Chunk{Position: u.next, Cut: u.cut, Stream: u.request.Stream, Effects: c.effects[min(u.cut.Skip, len(c.effects)):], Next: c.next}
	if u.large = nil; len(m.Effects) > 2*max(pieceBytes, minPieceBytes) {
		pieceBytes = max(pieceBytes, minPieceBytes)
		u.large, m.Effects, m.Next, m.NextCut = c, m.Effects[:pieceBytes], m.Cursor, Cut{c.readBytes, u.cut.Skip + pieceBytes}
	}
	u.next, u.cut, u.ended = m.End(), m.NextCut, m.Last()
	m.Echo, m.TotalBytes = u.request.SentAt+now-u.heardAt, u.next.Offset
	if m.Last() {
		m.Meta = u.Meta
	} else if end := m.Offset + int64(len(c.effects)-m.Cut.Skip); len(c.next) == 0 {
		m.TotalBytes = end
	} else if share := u.Source.Share(c.next); share > 0 {
		m.TotalBytes = int64(float64(end) / share)
	}
	u.send(m)
}

// Tick lets go of the snapshots whose receivers have stalled.
func (s *Sender) Tick(now time.Duration) {
	for _, u := range slices.Backward(s.uploads) {
		if now-u.progressAt > Patience {
			s.close(u)
		}
	}
}

// Withdraw lets go of all snapshots, whose receivers will be refused.
func (s *Sender) Withdraw() {
	for len(s.uploads) > 0 {
		s.close(s.uploads[0])
	}
}

// Close is Withdraw for a host that has stopped.
func (s *Sender) Close() {
	for _, u := range s.uploads {
		u.Source.Close()
	}
}

func (s *Sender) close(u *Upload) {
	s.uploads = slices.DeleteFunc(s.uploads, func(other *Upload) bool { return other == u })
	if u.closed = true; u.reading {
		s.env.Background(u.Source.Close, func() {}) // it waits for the read
	} else {
		u.Source.Close()
	}
}
