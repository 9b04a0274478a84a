package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// With [backup], each shard is followed by one of its own replicas that does not lead. That
// one's hold reaches all the others every second. Once it stops, they step in by rank. Two
// followers do no harm, so this needs no consensus: the one that is behind gives way.

const (
	scheduledReader = stream.ScheduledReader
	// silenceTime without a hold means that a shard has no follower. Each rank waits rankTime longer.
	silenceTime = 3 * time.Second
	rankTime    = 250 * time.Millisecond
	// restTime after a failure gives every other replica its turn.
	restTime = 10 * time.Second
	// longestBackoff bounds the wait between attempts to take the work back, which doubles from restTime.
	longestBackoff = 10 * time.Minute
	// gatherDelay is how long a follower is left alone after a copy or a change, before the preferred replica takes over.
	gatherDelay = 5 * time.Minute
	// passingTime has room for three more attempts.
	passingTime = 4 * restTime
	// tieTime is how far apart two followers are that both keep up.
	tieTime = stream.Date(5 * time.Second)
)

var (
	errGivesWay  = errors.New("another replica is better placed")
	errNotShared = errors.New("this node does not find the backup that another one writes; a folder must be one shared file system on all nodes")
)

// A Schedule is the content of [backup].
type Schedule struct {
	To  bucket.Bucket
	Key []byte
	// Region is the one whose nodes do the work while they can. By default all share it.
	Region         string
	Every, Keep    time.Duration
	BytesPerSecond int64
}

// A Host is the node that an agent runs in. Any goroutine may use it.
type Host interface {
	// Origin describes the cluster. It has no founding until the node knows that.
	Origin() archive.Origin
	// Shards lists those that the node has replicas of.
	Shards() []topology.Shard
	// Holders lists the nodes that have a shard in one region.
	Holders(topology.Shard, topology.Region) []topology.NodeID
	Ask(context.Context, *stream.Request) (*stream.Response, error)
}

// An Agent is a node's part in scheduled backups.
type Agent struct {
	Schedule
	self    topology.Node
	host    Host
	logger  *slog.Logger
	replica pull.Replica
	turns   chan struct{}
	journal *journal
	pruner  *pruner

	mu      sync.Mutex
	running map[topology.Shard]bool
	trouble map[topology.Shard]trouble

	// found is when the node last found a backup that another writes. It belongs to whoever has the turn to look.
	found   map[topology.NodeID]time.Time
	looking chan struct{}
}

// A trouble is why a shard's last attempt failed.
type trouble struct {
	error
	// lastsFrom is when it can no longer pass for one failed call, which the next attempt makes up for.
	lastsFrom time.Time
}

// NewAgent returns an agent that has yet to run.
func NewAgent(s Schedule, self topology.Node, host Host, logger *slog.Logger) *Agent {
	return &Agent{
		Schedule: s, self: self, host: host, logger: logger, turns: make(chan struct{}, 1), pruner: newPruner(s.Every, s.Keep),
		replica: pull.Replica{Node: pull.Node{Name: self.Name}, Ask: host.Ask, Pace: pull.NewPace(s.BytesPerSecond)},
		journal: newJournal(), running: map[topology.Shard]bool{}, trouble: map[topology.Shard]trouble{},
		found: map[topology.NodeID]time.Time{}, looking: make(chan struct{}, 1),
	}
}

// Run stands by for each of the node's replicas, until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	var shards sync.WaitGroup
	defer shards.Wait()
	for ; ctx.Err() == nil; sleep(ctx, time.Second) {
		held := a.host.Shards()
		a.mu.Lock()
		for _, number := range held {
			if !a.running[number] {
				a.running[number] = true
				shards.Go(func() { a.newStandby(number).run(ctx) })
			}
		}
		a.mu.Unlock()
	}
}

// Trouble says why the node's last attempt for some shard failed, unless that has been backed up since.
func (a *Agent) Trouble() string { return a.firstTrouble(false) }

// LastingTrouble is Trouble, without the failures that the next attempt may yet make up for.
func (a *Agent) LastingTrouble() string { return a.firstTrouble(true) }

func (a *Agent) firstTrouble(lasting bool) string {
	held := a.host.Shards()
	a.mu.Lock()
	defer a.mu.Unlock()
	var all []string
	for _, shard := range held {
		if t, found := a.trouble[shard]; found && (!lasting || time.Since(t.lastsFrom) >= 0) {
			all = append(all, t.Error())
		}
	}
	if len(all) == 0 {
		return ""
	}
	first, _, _ := strings.Cut(slices.Min(all), "\n")
	return first
}

// Complete returns the date that a shard's scheduled backup is known to have reached, or zero. Without one, any other counts.
func Complete(holds []stream.Held, scheduled bool) (date stream.Date) {
	for _, h := range holds {
		if (h.Reader == scheduledReader) == scheduled && strings.HasPrefix(h.Reader, ReaderPrefix) {
			date = max(date, h.Complete)
		}
	}
	return date
}

// A standby follows one shard whenever no other replica does.
type standby struct {
	*Agent
	source   *pull.Shard
	follower *follower   // the last
	complete stream.Date // of its own run
	// metGap says that its log did not reach back to the archive, and that no other replica has gone on since.
	metGap    bool
	witnessAt time.Time
	// reported is the latest date that a follower is known to have reached, and witnessed the last one that was looked for.
	reported  stream.Date
	witnessed topology.NodeID
	// missed says that it has not found the backup at that date, and that no other replica has gone on since.
	missed, failsToCopy bool
}

func (a *Agent) newStandby(number topology.Shard) *standby {
	return &standby{Agent: a, source: pull.NewShard(number, func(context.Context, bool) []pull.Replica { return []pull.Replica{a.replica} })}
}

func (s *standby) newFollower(a *archive.Archive) *follower {
	return &follower{archive: a, journal: s.journal, source: s.source, every: s.Every, turns: s.turns, observer: s, hold: stream.Hold{Reader: scheduledReader, For: stream.MaxHoldTime}}
}

func (s *standby) note(err error) {
	if errors.Is(err, errNotShared) {
		s.noteAfter(0, err)
	} else {
		s.noteAfter(passingTime, err)
	}
}

// noteAfter notes how an attempt has ended. A failure counts as lasting after some time.
func (s *standby) noteAfter(wait time.Duration, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, found := s.trouble[s.source.Number]
	if delete(s.trouble, s.source.Number); err == nil {
		return
	} else if found {
		wait = min(wait, time.Until(old.lastsFrom))
	} else {
		s.logger.Warn("cannot back a shard up", "shard", s.source.Number, "error", err)
	}
	s.trouble[s.source.Number] = trouble{err, time.Now().Add(wait)}
}

func (s *standby) isOthers(h stream.Held) bool {
	return h.Reader == scheduledReader && h.Via != s.self.ID
}

// other returns the hold of another replica that is following.
func (s *standby) other(r *stream.Response) (h stream.Held, found bool) {
	for _, h := range r.Holds {
		if s.isOthers(h) && h.Age < silenceTime {
			return h, true
		}
	}
	return h, false
}

func (s *standby) run(ctx context.Context) {
	var restUntil, backoffUntil, gatherAt time.Time
	quietSince, backoff := time.Now(), restTime
	work := func(takesBack bool) {
		began := time.Now()
		if err := s.follow(ctx, takesBack); !errors.Is(err, errGivesWay) && ctx.Err() == nil {
			s.witnessAt, restUntil = time.Time{}, time.Now().Add(restTime)
			s.note(err)
		}
		if time.Since(began) > 2*restTime {
			backoff = restTime
		}
		quietSince, backoffUntil, backoff = time.Now(), time.Now().Add(backoff), min(2*backoff, longestBackoff)
	}
	for ctx.Err() == nil {
		r, err := s.source.Describe(ctx)
		if err != nil { // the replica has moved away, or its own status says what it waits for
			s.note(nil)
			quietSince, s.witnessAt = time.Now(), time.Time{}
		} else if h, found := s.other(r); found {
			if quietSince = time.Now().Add(-h.Age); h.Complete > s.reported {
				s.reported, s.metGap, s.missed = h.Complete, false, false
				if h.Copy != stream.Copied || h.Via != s.witnessed {
					gatherAt = time.Now().Add(gatherDelay)
				}
				if h.Copy == stream.Copied && time.Now().Before(gatherAt) {
					h.Copy = stream.Copying
				}
				if s.witness(ctx, h.Via); !r.Leads && s.outranks(s.self.ID, h.Via, h.Copy) && time.Now().After(backoffUntil) {
					work(true)
				}
			}
		} else if r.Leads || !time.Now().After(restUntil) {
			quietSince = time.Now()
		} else if wait := time.Until(quietSince.Add(silenceTime + s.rank()*rankTime)); wait > 0 {
			sleep(ctx, wait)
			continue
		} else {
			work(false)
		}
		sleep(ctx, keepInterval)
	}
}

// witness makes sure that the node finds the backup that another is writing: as that one begins, and then now and
// then. Otherwise nothing would show that either has a folder that is not shared, or that this one lacks the keys.
func (s *standby) witness(ctx context.Context, follower topology.NodeID) {
	if follower == s.witnessed && time.Now().Before(s.witnessAt) {
		return
	}
	select {
	case s.looking <- struct{}{}:
		defer func() { <-s.looking }()
	default:
		return // until the next hold
	}
	foundAt, err := s.found[follower], error(nil) // perhaps for another shard
	if time.Since(foundAt) >= longestBackoff {
		ctx, cancel := context.WithTimeout(ctx, restTime)
		defer cancel()
		foundAt, err = time.Now(), s.findBackup(ctx)
	}
	if s.note(err); err == nil {
		s.witnessed, s.witnessAt, s.found[follower] = follower, foundAt.Add(longestBackoff), foundAt
	} else {
		s.witnessed, s.witnessAt = follower, time.Now().Add(restTime)
	}
}

// findBackup returns errNotShared unless the bucket has about the date that has been reported.
func (s *standby) findBackup(ctx context.Context) error {
	if s.reported == 0 {
		return nil
	}
	a, err := archive.Open(ctx, s.To, s.Key)
	reaches := false
	if err == nil {
		reaches, err = a.Reaches(ctx, s.source.Number, s.reported-tieTime)
	}
	if err == nil && !reaches || errors.Is(err, archive.ErrNoBackup) {
		return errNotShared
	}
	return err
}

// follow does the work, until it fails or gives way. One that does not find the backup leaves the others
// a turn before it begins anew, as they may. A replica that takes the work back sends
// no hold before it has stored something, so one that cannot do so never disturbs the other.
func (s *standby) follow(ctx context.Context, takesBack bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var pruning sync.WaitGroup
	defer pruning.Wait()
	defer cancel()
	opening, opened := context.WithTimeout(ctx, restTime)
	defer opened()
	if err := s.findBackup(opening); errors.Is(err, errNotShared) && !s.missed {
		s.missed = true
		return err
	} else if err != nil && !errors.Is(err, errNotShared) {
		return err
	}
	a, err := archive.Create(opening, s.To, s.Key, s.host.Origin())
	if err != nil {
		return err
	}
	s.complete, s.failsToCopy = 0, false
	pruning.Go(func() {
		s.pruner.run(ctx, a, s.source.Number, func(err error) { s.logger.Warn("cannot prune the backup", "error", err) })
	})
	f := s.newFollower(a)
	if takesBack {
		f.keptAt = time.Now().Add(2 * segmentTime)
	}
	s.follower = f
	return f.run(ctx)
}

func (s *standby) goal() stream.Date   { return 0 }
func (s *standby) copied(int, float64) {}

func (s *standby) origin(context.Context, int) archive.Origin { return s.host.Origin() }

func (s *standby) copyFailed(cause error) {
	s.failsToCopy = true
	s.noteAfter(0, cause)
}

func (s *standby) damaged(cause error) {
	s.complete = 0
	s.noteAfter(0, fmt.Errorf("shard %d is being copied again, as %w", s.source.Number, cause))
}

func (s *standby) stored(g *archive.Generation, _ stream.Date) {
	if s.complete != 0 && g.End.Date > s.complete {
		if s.metGap, s.missed = false, false; !s.failsToCopy {
			s.note(nil)
		}
	}
	s.complete, s.reported = g.End.Date, max(s.reported, g.End.Date)
}

// gap leaves the shard to the others, whose logs may be longer: once, and for as long as one of them can read on.
func (s *standby) gap(ctx context.Context, cause error) error {
	r, err := s.source.Describe(ctx)
	readsOn := func(h stream.Held) bool { return s.isOthers(h) && h.Complete != 0 && h.Age < 2*restTime }
	if !s.metGap || err != nil || slices.ContainsFunc(r.Holds, readsOn) {
		s.metGap = true
		return cause
	}
	s.logger.Warn("the backup has a gap, so the shard is copied again", "shard", s.source.Number, "cause", cause)
	s.complete = 0
	return nil
}

func (s *standby) renewing(ctx context.Context) error {
	r, err := s.source.Describe(ctx)
	if err != nil {
		return errGivesWay // its own status says what the replica waits for
	}
	h, found := s.other(r)
	if r.Leads || found && (h.Complete > s.complete+tieTime || h.Complete >= s.complete-tieTime && s.losesTieTo(h)) {
		return errGivesWay
	}
	return nil
}
