package sequencer

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
)

// feeds is what the sequencer keeps for logging events. The lane's catalog is written through the
// lane itself, so once a tenure has read that, it sees every change.
type feeds struct {
	known   bool
	log     *engine.Log // nil without feeds
	version uint64
	fenced  bool
	// events are those of the running call, if it is to stand.
	events []byte
}

func (s *Sequencer) learnFeeds() (known bool) {
	catalog, known := s.Env.Feeds()
	s.setFeeds(catalog)
	s.feeds.known = known
	return known
}

func (s *Sequencer) setFeeds(g *event.Catalog) {
	if s.feeds.log, s.feeds.version, s.feeds.fenced = nil, g.Version, g.Fence == event.Raised; len(g.Feeds) > 0 {
		s.feeds.log = &engine.Log{Feeds: g.Feeds}
	}
}

// lacksFeedsOf reports whether a partition may have come from a lane that logs for a feed that this one has yet to get.
// The feed would keep a key that is deleted here. The relay copies the catalog within moments.
func (s *Sequencer) lacksFeedsOf(t *task, header *partition.Header) bool {
	return t.Request.Kind == call.Write && header.Handoffs() > 0 && uint64(s.Env.NewestFeed()) > s.feeds.version
}

// missesFeeds reports whether a draft has writes that were made under another catalog.
func (s *Sequencer) missesFeeds(d *draft) bool {
	if d == nil || d.feeds == s.feeds.version {
		return false
	}
	writes, _ := d.writes.Size()
	return writes > 0
}

func (s *Sequencer) logFor(r *call.Request) *engine.Log {
	if r.Program.Mode != command.Relay {
		return s.feeds.log
	}
	log := &engine.Log{Lane: s.Lane, Head: s.Log.Head(), Alone: !s.entry.open}
	if s.feeds.log != nil {
		log.Feeds = s.feeds.log.Feeds
	}
	return log
}

func (s *Sequencer) eventsOf(t *task) []byte {
	if t.draft != nil {
		return t.draft.events
	}
	return s.runner.Events()
}

// noteEvents precedes the commit of a task's program.
func (s *Sequencer) noteEvents(t *task, report *engine.Report) {
	s.feeds.events = s.eventsOf(t)
	s.entry.Date = max(s.entry.Date, time.Duration(report.DateMillis)*time.Millisecond)
}

// takeEvents adds the running call's to the next entry, if that is committed.
func (s *Sequencer) takeEvents(r *call.Request, committed bool) {
	events := s.feeds.events
	if s.feeds.events = nil; len(events) == 0 || !committed {
		return
	}
	s.entry.Events = append(s.entry.Events, events...)
	own := r.Program.Mode == command.Relay || r.Program.Mode == command.Split
	for e := range event.All(events) {
		var catalog event.Catalog
		switch {
		case e.Kind == event.Published: // whose subscribers may be in any region
			s.entry.waiting = ^topology.RegionSet(0)
		case !own:
		case e.Kind == event.Installed:
			s.must(event.Decode(bytes.Clone(e.Body), &catalog))
			s.setFeeds(&catalog)
			s.laneChangedAt = s.nextPosition()
		case e.Kind == event.Progressed: // which may cover this very entry
			s.entry.watched = true
		case e.Kind == event.Split:
			s.commitStep(e.Body)
			s.laneChangedAt = s.nextPosition()
		}
	}
}
