package ingest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/progress"
)

// check reads the whole source, and lists what cannot be taken. It changes nothing.
func (p *pass) check(ctx context.Context) error {
	var wasEmpty atomic.Bool
	var partitions set[uint64]
	p.crew = startCrew(ctx, p.read, func(ctx context.Context, readings []*reading) (err error) {
		tasks := p.admit(readings)
		for _, t := range tasks {
			if t.want.Type != 0 && p.Homes != "" {
				partitions.put(partition.Hash(partition.Of(t.want.Key)), true)
			}
		}
		if !wasEmpty.Load() {
			_, err = p.plan(ctx, tasks)
			return err
		}
		for _, t := range tasks {
			p.leftOut.set(t.key, "")
		}
		return nil
	})
	defer p.crew.stop()
	go func(ctx context.Context) { // An empty cluster need not be asked about each key.
		if load.Pause(ctx, stalenessBound) == nil {
			keys, err := p.Cluster.Count(ctx)
			wasEmpty.Store(err == nil && keys == 0)
		}
	}(p.crew.ctx)
	if err := p.walk("Checking"); err != nil {
		return err
	}
	if err := p.checkHomes(&partitions); err != nil {
		return err
	}
	counts, err := p.source.count(ctx, p.parts)
	if err != nil {
		return err
	}
	switch left := p.reportLeftOut(counts); {
	case counts[p.Database].Keys == 0 && len(counts) > 0 && !p.Skip && !p.ledger.resumed:
		return fmt.Errorf("the source has keys, but none in database %d, so nothing was written", p.Database)
	case left == 0:
		say(p.Out, "Every key can be imported.")
	case !p.Skip:
		return fmt.Errorf("%s would be left out, so nothing was written; --skip goes on without them", progress.Keys(left))
	}
	return nil
}

func (j *job) checkHomes(partitions *set[uint64]) error {
	if j.fileHomes != nil { // each of which has a key
		return nil
	}
	var strangers []string
	var matched, passed int
	err := j.eachHome(func(name []byte, _ string) error {
		if partitions.has(partition.Hash(name)) {
			matched++
		} else if passed++; passed <= shownKeys {
			strangers = append(strangers, quote(name))
		}
		return nil
	})
	if err == nil && j.Homes != "" && matched == 0 {
		return fmt.Errorf("no hash tag in %s is that of any key; --tag adds tags to keys that lack them", j.Homes)
	} else if passed > 0 {
		say(j.Out, "These tags of %s have no key yet, and get no home unless they have one by the end (%d in all): %s", j.Homes, passed, strings.Join(strangers, ", "))
	}
	return err
}

// reportLeftOut lists the keys that are, and returns their number.
func (j *job) reportLeftOut(counts map[int]load.Count) int64 {
	j.leftOut.print(j.Out, cannotBeImported)
	j.elsewhere = 0
	for _, db := range slices.Sorted(maps.Keys(counts)) {
		if db == j.Database {
			continue
		}
		say(j.Out, "Database %d has %s, which this import does not take. Homestead has one database, and --db chooses the source's.", db, progress.Keys(counts[db].Keys))
		if !j.DatabaseChosen {
			j.elsewhere += counts[db].Keys
		}
	}
	return j.leftOut.count() + j.elsewhere
}
