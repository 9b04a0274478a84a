package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/redis/rdb"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// Options describe an import.
type Options struct {
	Source Source
	// SourceName tells it from another, when an import resumes.
	SourceName string
	Cluster    *load.Server
	Tags       Tags
	// Homes names a CSV file of hash tags and their regions, or none.
	Homes string
	// State names the file by which the import resumes.
	State string
	// Replace allows it to overwrite keys that the cluster had before.
	Replace bool
	// Skip has it go on without the keys that it cannot take.
	Skip bool
	// CheckOnly has it stop once it has listed those.
	CheckOnly bool
	// CutOver, unless nil, has it follow the source's changes. It is called once the first copy is
	// finished, and returns a channel that is closed at the cut-over.
	CutOver func() <-chan struct{}
	Out     io.Writer
}

type job struct {
	Options
	ledger *ledger
	// copying is shared by workers while they claim and write. Deleting what the source has lost takes it alone.
	copying sync.RWMutex
	leftOut findings
	written atomic.Int64
	// comparing says that copying is over, and cutOver that the cluster may be in use.
	comparing, cutOver bool

	// renamed has the hash of the key that each name came from, if there are tags.
	renamed nameSet
	// partitions are those of the source, if there are homes, and homes counts those that have one.
	partitions nameSet
	homes      int64
}

// What is wrong with a key, beside what it lacks.
const (
	badTag   = "braces that keep --tag from giving it that tag"
	sameName = "the same name as another key, once tags are added"
	taken    = "a name that the cluster already has, which --replace would overwrite"
)

// Run checks the source, copies it, follows it if asked to, compares, and moves homes.
func Run(ctx context.Context, o Options) (err error) {
	if !o.Cluster.IsHomestead() || o.Cluster.Info["cluster_fingerprint"] == "" {
		return fmt.Errorf("%s is not a node of this release of Homestead", o.Cluster.Options.Addr)
	} else if s := o.Source.server(); o.CutOver != nil && s == nil {
		return errors.New("--follow needs a running source, not a file")
	} else if s != nil && s.IsHomestead() && s.Info["cluster_fingerprint"] == o.Cluster.Info["cluster_fingerprint"] {
		return errors.New("the source is the cluster itself")
	}
	j := &job{Options: o}
	if err := j.eachHome(func([]byte, string) error { return nil }); err != nil {
		return err
	}
	if j.ledger, err = openLedger(o.State, fmt.Sprintf("%q %q %q", o.SourceName, o.Cluster.Info["cluster_fingerprint"], o.Tags)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, j.ledger.close()) }()
	if j.ledger.resumed {
		say(j.Out, "Resuming the import in %s.", o.State)
	}
	if err := j.check(ctx); err != nil || o.CheckOnly {
		return err
	}
	if err = j.copy(ctx); err == nil {
		err = j.compare(ctx)
	}
	if err == nil || j.cutOver { // after which keys may differ for good reason
		err = errors.Join(err, j.moveHomes(ctx))
	}
	if err != nil && j.cutOver {
		return fmt.Errorf("%w\nThe cut-over was made, so this import cannot be resumed. A new one overwrites keys only with --replace", err)
	} else if err != nil {
		return fmt.Errorf("%w\nRun the same command again to resume. That overwrites any change to a key that was imported", err)
	}
	return j.ledger.remove()
}

// walk gives every key of the source to a crew, and waits for it.
func (j *job) walk(label string, c *crew) error {
	total, unit, err := j.Source.size(c.ctx)
	if err != nil {
		return err
	}
	meter := progress.New(j.Out, label, unit, total)
	defer meter.Stop()
	j.ledger.beginWalk()
	if err = j.Source.walk(c.ctx, meter, c.add); err == nil {
		err = c.drain()
	}
	if err == nil {
		meter.Done()
	}
	return err
}

// admit gives items their names in the cluster, and leaves out those that cannot have one. An item that
// has expired or cannot be taken becomes one that is missing.
func (j *job) admit(items []*rdb.Item) (entries []*rdb.Entry) {
	now := time.Now().UnixMilli()
	for _, item := range items {
		name, ok := j.Tags.apply(item.Key)
		e, obstacle := &rdb.Entry{Key: name, ExpiresAt: item.ExpiresAt, Value: item.Value}, string(item.Lacks)
		present := (e.Type != 0 || obstacle != "") && (e.ExpiresAt == 0 || e.ExpiresAt > now)
		if ok && len(j.Tags) > 0 {
			from, known := j.renamed.of(name, item.Key, present)
			if ok = !known || from; !ok {
				obstacle = sameName
			}
		} else if !ok {
			obstacle = badTag
		}
		if obstacle == "" {
			obstacle = load.Obstacle(e)
		}
		if present && obstacle != "" {
			j.leftOut.add(obstacle, item.Key)
		}
		if !present || obstacle != "" {
			e = &rdb.Entry{Key: name}
		}
		if ok {
			entries = append(entries, e)
		}
	}
	return entries
}

func keysOf(entries []*rdb.Entry) [][]byte {
	keys := make([][]byte, len(entries))
	for i, e := range entries {
		keys[i] = e.Key
	}
	return keys
}

// vacant returns those of some new entries whose names the import may take.
func (j *job) vacant(ctx context.Context, entries []*rdb.Entry) (free []*rdb.Entry, err error) {
	if j.Replace {
		return entries, nil
	}
	exist, err := j.Cluster.Exist(ctx, keysOf(entries))
	for i, exists := range exist {
		if exists {
			j.leftOut.add(taken, entries[i].Key)
		} else {
			free = append(free, entries[i])
		}
	}
	return free, err
}

// check reads the whole source, and lists what cannot be taken. It writes nothing.
func (j *job) check(ctx context.Context) error {
	present, err := j.Cluster.Count(ctx)
	if err != nil {
		return fmt.Errorf("%s: %w", j.Cluster.Options.Addr, err)
	}
	c := startCrew(ctx, j.Source, func(ctx context.Context, items []*rdb.Item) (err error) {
		fresh := slices.DeleteFunc(j.admit(items), func(e *rdb.Entry) bool {
			if e.Type != 0 && j.Homes != "" {
				j.partitions.add(partition.Of(e.Key))
			}
			owned, _ := j.ledger.owns(e.Key, false)
			return owned || e.Type == 0
		})
		if present > 0 {
			_, err = j.vacant(ctx, fresh)
		}
		return err
	})
	defer c.stop()
	if err := j.walk("Checking", c); err != nil {
		return err
	}
	return j.reportCheck(ctx)
}

func (j *job) reportCheck(ctx context.Context) error {
	others, err := j.Source.otherDatabases(ctx)
	if err != nil {
		return err
	}
	var strangers []string
	var passed int
	err = j.eachHome(func(name []byte, _ string) error {
		if j.partitions.has(name) {
			j.homes++
		} else if passed++; passed <= shownKeys {
			strangers = append(strangers, quote(name))
		}
		return nil
	})
	if err != nil {
		return err
	} else if j.Homes != "" && j.homes == 0 {
		return fmt.Errorf("no hash tag in %s is that of any key; --tag adds tags to keys that lack them", j.Homes)
	}
	if passed > 0 {
		say(j.Out, "No key has the tag on %d of the lines of %s, which are passed over: %s", passed, j.Homes, strings.Join(strangers, ", "))
	}
	j.leftOut.print(j.Out, "These cannot be imported:")
	left := j.leftOut.count()
	for _, db := range slices.Sorted(maps.Keys(others)) {
		say(j.Out, "Database %d has %s, which this import does not take. Homestead has one database, and --db chooses the source's.", db, progress.Keys(others[db]))
		left += others[db]
	}
	switch {
	case left == 0:
		say(j.Out, "Every key can be imported.")
	case !j.Skip:
		return fmt.Errorf("%s would be left out, so nothing was written; --skip goes on without them", progress.Keys(left))
	}
	return nil
}

// A nameSet has the hashes of names. It is safe for concurrent use.
type nameSet struct {
	mu     sync.Mutex
	hashes map[uint64]uint64
}

func (s *nameSet) add(name []byte) { s.of(name, nil, true) }

func (s *nameSet) has(name []byte) bool {
	_, known := s.of(name, nil, false)
	return known
}

// of reports whether a name is known, and whether as that of some key. If it is not, add makes it so.
func (s *nameSet) of(name, key []byte, add bool) (same, known bool) {
	hash, keyHash := xxhash.Sum64(name), xxhash.Sum64(key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hashes == nil {
		s.hashes = map[uint64]uint64{}
	}
	first, known := s.hashes[hash]
	if !known && add {
		s.hashes[hash] = keyHash
	}
	return first == keyHash, known
}
