package stream

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/sequencer"
	"github.com/homestead-db/homestead/internal/core/split"
)

const (
	// maxEntries bounds the time that a read takes of its shard's turn.
	maxEntries = 2048
	// maxWatermarks lets a reader that is a few reads behind still find one that it has passed.
	maxWatermarks = 8
	maxAwaited    = 256
	// dateError is more than two nodes' dates differ by.
	dateError = Date(2 * time.Second)
)

func (s *Server) read(r *Request, respond func(*Response)) {
	if w, known := s.watermark(); known {
		s.learn(w)
	} else if leader := s.replica.Leader(); leader != 0 && leader != s.self {
		s.env.Send(leader, &Query{}) // for the next read
	}
	if refusal := s.refusal(r); refusal != nil {
		respond(refusal)
	} else if sources := s.replica.Lanes().Archived(s.lacking(r), maxEntries); len(sources) == 0 {
		respond(s.gather(r, nil))
	} else {
		lanes := s.replica.Lanes()
		s.replica.ReadBack(sources, r.MaxBytes, func(archive lane.Archive) {
			if s.replica.Lanes() != lanes || s.unfit(r.ForEvents) != "" {
				respond(failure(Unavailable, "the replica has changed"))
			} else if refusal := s.refusal(r); refusal != nil {
				respond(refusal)
			} else {
				respond(s.gather(r, archive))
			}
		})
	}
}

// end returns the positions at which a read has all that it can.
func (s *Server) end(r *Request) lane.Vector {
	if r.Until != nil {
		return r.Until.Positions()
	}
	return s.replica.Lanes().Applied()
}

// lacking returns the positions after which a read needs entries. Those of a lane that it is done with are not read back.
func (s *Server) lacking(r *Request) lane.Vector {
	after, applied := r.Cursor.Positions(), s.replica.Lanes().Applied()
	for id, end := range s.end(r) {
		if after[id] >= end {
			after[id] = max(after[id], applied[id])
		}
	}
	return after
}

// refusal returns nil unless a read must fail.
func (s *Server) refusal(r *Request) *Response {
	splits := s.replica.Splits()
	if !r.ForEvents && r.Cursor[split.MoverLane(s.cluster, splits.Shard)].Position < splits.Own().Arrival.CopiedAt {
		return failure(Gap, "the shard has been filled again")
	}
	return s.check(&r.Cursor)
}

// check returns nil if the replica can go on from a cursor. One that is merely ahead of the replica
// will do, since that catches up within moments.
func (s *Server) check(c *Cursor) *Response {
	logs := s.replica.Lanes().Logs
	_, fresh := s.replica.Staleness()
	for id, point := range c {
		switch {
		case point == lane.Point{} && id >= len(logs):
		case id >= len(logs) || contradicts(&logs[id], point) || fresh && farBeyond(&logs[id], point) || s.neverCame(lane.ID(id), point):
			return failure(Diverged, fmt.Sprintf("the cluster does not have entry %v of lane %d, and never will", point, id))
		case farBeyond(&logs[id], point):
			return failure(Unavailable, fmt.Sprintf("the replica has not heard of epoch %d of lane %d", point.Epoch, id))
		case point.Position < logs[id].Applied && !logs[id].Keeps(point.Position+1):
			return failure(Gap, "the log no longer goes back that far")
		}
	}
	return nil
}

// An awaited entry is one that some reader has, and the replica lacks.
type awaited struct {
	lane  lane.ID
	point lane.Point
}

// neverCame reports that the replica lacks an entry, though it has all that was final when a reader first named that.
// After an order onto old disks nothing else shows it, as the lane may go on in an epoch just below the entry's.
func (s *Server) neverCame(id lane.ID, point lane.Point) bool {
	logs, entry := s.replica.Lanes().Logs, awaited{id, point}
	if point.Position <= logs[id].Applied || len(s.watermarks) == 0 {
		return false
	} else if since, known := s.awaited[entry]; known {
		w := s.watermarks[len(s.watermarks)-1]
		return w.Date > since+dateError && w.Cursor[id].Position < point.Position
	}
	maps.DeleteFunc(s.awaited, func(e awaited, _ Date) bool {
		return int(e.lane) >= len(logs) || e.point.Position <= logs[e.lane].Applied
	})
	if len(s.awaited) == maxAwaited {
		clear(s.awaited)
	}
	if _, date := s.replica.Date(); date != 0 {
		s.awaited[entry] = date
	}
	return false
}

// contradicts reports that a lane has gone on without a final entry.
func contradicts(log *lane.Log, p lane.Point) bool {
	if p.Position <= log.Applied {
		return !log.Holds(p)
	}
	return p.Before(log.PointAt(log.Applied))
}

// farBeyond reports that either a lane has started empty since an entry, with a lower epoch, or
// this replica has missed several recoveries. Only a leader whose copy is fresh can rule out the latter.
func farBeyond(log *lane.Log, p lane.Point) bool {
	return log.Applied > 0 && p.Epoch.FarAbove(max(log.Last().Epoch, log.Promised))
}

// gather takes the lanes in turns, and an entry only after the handoffs that it names.
func (s *Server) gather(r *Request, archive lane.Archive) *Response {
	lanes, end, response := s.replica.Lanes(), s.end(r), &Response{Cursor: r.Cursor}
	var runs [topology.MaxRegions][]lane.Entry
	for bytes, advanced := 0, true; advanced && bytes < r.MaxBytes && len(response.Entries) < maxEntries; {
		advanced = false
		for id := range lane.ID(len(lanes.Logs)) {
			if len(runs[id]) == 0 {
				runs[id] = lanes.AppliedFrom(id, response.Cursor[id].Position+1, archive)
			}
			if len(runs[id]) == 0 || runs[id][0].Position > end[id] || bytes >= r.MaxBytes || !response.Cursor.Covers(handoffsOf(&runs[id][0])) {
				continue
			}
			entry, err := convert(id, &runs[id][0])
			if err != nil {
				return failure(Unavailable, err.Error())
			}
			response.Entries, response.Cursor[id] = append(response.Entries, entry), entry.Point
			runs[id], bytes, advanced = runs[id][1:], bytes+len(entry.Effects)+len(entry.Events), true
		}
	}
	if response.More = !response.Cursor.Covers(end); response.More && len(response.Entries) == 0 {
		return failure(Unavailable, "the replica cannot read its log")
	}
	response.Date = s.completeUntil(&response.Cursor)
	return response
}

func handoffsOf(e *lane.Entry) (after lane.Vector) {
	for _, h := range e.After {
		after[h.Lane] = max(after[h.Lane], h.Position)
	}
	return after
}

func convert(id lane.ID, e *lane.Entry) (_ Entry, err error) {
	var p sequencer.Payload
	if !e.Opens {
		err = wire.Decode(bytes.Clone(e.Payload), &p) // which the reader keeps
	}
	return Entry{Lane: id, Point: e.Point, After: handoffsOf(e), Date: Date(p.Date), Effects: p.Effects, Events: p.Events}, err
}

// watermark returns a leader's own.
func (s *Server) watermark() (w Watermark, known bool) {
	staleness, known := s.replica.Staleness()
	if date, _ := s.replica.Date(); known && date != 0 && s.unfit(false) == "" {
		return Watermark{date - Date(staleness), s.applied()}, true
	}
	return w, false
}

func (s *Server) learn(w Watermark) {
	if s.watermarks = append(s.watermarks, w); len(s.watermarks) > maxWatermarks {
		s.watermarks = slices.Delete(s.watermarks, 0, 1)
	}
}

// completeUntil returns the date of the latest watermark that a cursor has passed. It counts only
// what this replica has applied, as it cannot vouch for the rest of a cursor that is ahead.
func (s *Server) completeUntil(c *Cursor) (date Date) {
	logs, applied := s.replica.Lanes().Logs, s.applied()
	for _, w := range s.watermarks {
		passed := c.Covers(w.Cursor.Positions()) && applied.Covers(w.Cursor.Positions())
		for id := 0; passed && id < len(logs); id++ {
			passed = logs[id].Holds(w.Cursor[id])
		}
		if passed && applied.Covers(c.Positions()) {
			date = max(date, w.Date)
		}
	}
	return date
}
