package snapshot

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// probeInterval is how long a receiver says nothing, and hears of no progress, before it
// asks where the sender stands.
const probeInterval = 300 * time.Millisecond

// A Download is the receiving end of a transfer.
type Download struct {
	window *flow.Window
	send   func(*Request)
	// request has the position that the next chunk must begin at.
	request           Request
	probeAt           time.Duration
	filled            bool // the window set the limit, and the receiver's backlog did not
	complete, refused bool
	pieces            []byte // of the chunk that is arriving
	progressAt        time.Duration

	began      Position
	beganAt    time.Duration
	totalBytes int64
}

// NewDownload returns a download that goes on from a position. Its nonce must be random.
func NewDownload(from Position, wants Wants, nonce uint64, window *flow.Window, send func(*Request), now time.Duration) *Download {
	return &Download{
		window: window, send: send, began: from, beganAt: now, progressAt: now, probeAt: now + probeInterval,
		request: Request{Position: from, Stream: nonce | 1, Wants: wants},
	}
}

// Merges reports whether the receiver does: see Wants.
func (d *Download) Merges() bool { return d.request.Merging != lane.Vector{} }

// Receive reports whether a chunk is the next of the snapshot. If so, the caller must store it.
// A chunk's last piece is made into the whole of it.
func (d *Download) Receive(m *Chunk, now time.Duration) (next bool) {
	r := &d.request
	if d.complete || d.refused || m.Stream != r.Stream {
		return false
	}
	if d.refused = m.Kind == Refusal; d.refused || r.Snapshot != 0 && m.Snapshot != r.Snapshot {
		return false
	}
	r.Snapshot, r.Held = m.Snapshot, nil
	fits := bytes.Equal(m.Cursor, r.Cursor) && m.Cut == r.Cut
	switch {
	case m.Kind == Data && fits:
		d.window.Observe(m.Echo, d.filled, now)
		r.Position, r.Cut, d.complete, d.totalBytes = m.End(), m.NextCut, m.Last(), m.TotalBytes
		d.progressAt, d.probeAt = now, now+probeInterval
		return d.assemble(m)
	case m.Kind == Data && m.Offset < r.Offset: // a repeat
	case !fits || m.Offset != r.Offset:
		r.Stream, r.Limit = r.Stream+2, 0
	}
	return false
}

func (d *Download) assemble(m *Chunk) (whole bool) {
	if whole = m.NextCut == (Cut{}); !whole {
		d.pieces = append(d.pieces, m.Effects...)
	} else if d.pieces != nil {
		m.Offset, m.Cut = m.Offset-int64(len(d.pieces)), Cut{}
		m.Effects, d.pieces = append(d.pieces, m.Effects...), nil
	}
	return whole
}

// Ask sends a request if one is due. It wants a call after each chunk and at every tick.
// The backlog is what the caller has yet to store, and full says that it wants no more.
func (d *Download) Ask(backlogBytes int, full bool, now time.Duration) {
	if d.complete || d.refused {
		return
	}
	r, window, room := &d.request, d.window.Bytes(now), d.window.MaxBytes()-backlogBytes
	if full {
		room = 0
	}
	limit := r.Offset + int64(min(window, room))
	d.filled, r.Probe = window <= room, now >= d.probeAt
	if room > 0 && limit > r.Limit || r.Probe {
		r.Limit, r.ChunkBytes, r.SentAt, d.probeAt = max(r.Limit, limit), d.window.PieceBytes(now), now, now+probeInterval
		d.send(new(*r))
	}
}

// Position returns where the next whole chunk begins.
func (d *Download) Position() Position {
	p := d.request.Position
	p.Offset -= int64(len(d.pieces))
	return p
}

// ProgressAt returns when data last arrived, or else when the download began.
func (d *Download) ProgressAt() time.Duration { return d.progressAt }

// Complete reports whether the last chunk has arrived.
func (d *Download) Complete() bool { return d.complete }

// Refused reports whether the sender has no snapshot to go on with.
func (d *Download) Refused() bool { return d.refused }

// Close tells the sender that it may let go of the snapshot.
func (d *Download) Close() {
	d.send(&Request{Position: d.request.Position, Stream: d.request.Stream, Done: true})
}

// Progress describes a download to operators.
type Progress struct {
	Bytes int64 `json:"bytes"`
	// TotalBytes is an estimate, or zero.
	TotalBytes     int64 `json:"total_bytes"`
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// Progress returns how far the download has got.
func (d *Download) Progress(now time.Duration) Progress {
	rate := float64(d.request.Offset-d.began.Offset) / max(now-d.beganAt, time.Millisecond).Seconds()
	return Progress{Bytes: d.request.Offset, TotalBytes: d.totalBytes, BytesPerSecond: int64(rate)}
}
