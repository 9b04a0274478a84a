package offload

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/storage/bucket"
	"github.com/homestead-db/homestead/internal/storage/history"
)

// strangerTime is how long a folder has had no node before it is deleted. Word of a new node spreads in seconds.
const strangerTime = time.Hour

// NotePurge says that erased data has left a shard's files, and so is only in objects that nothing needs.
func (t *Tier) NotePurge() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.purges++
}

// PurgeDue reports whether the bucket may still have some of those.
func (t *Tier) PurgeDue() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.swept < t.purges
}

// SweepDue reports whether a sweep is known to have work, or would show that the bucket is back.
func (t *Tier) SweepDue() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sweepDue || t.swept < t.purges || t.failing
}

// Sweep compares the node's folder in the bucket with its disk. An object that is missing is damage to its bank, and
// one that nothing names is deleted. One goroutine calls it.
//
// Nodes are all those of the region, or nil unless this one is ready. Until then it may be running without
// its volume, and so leaves alone the objects that it knows nothing of.
func (t *Tier) Sweep(banks []Bank, nodes []string) error {
	t.mu.Lock()
	purges := t.purges
	t.sweepDue = false
	t.mu.Unlock()
	listed, err := t.audit(banks)
	if err != nil {
		return err
	}
	if err := t.deleteUnnamed(listed, nodes != nil); err != nil || nodes == nil {
		return err
	}
	if !t.lingering(banks) {
		t.mu.Lock()
		t.swept = purges
		t.mu.Unlock()
	}
	return t.deleteStrangers(nodes)
}

func (t *Tier) list(folder string) (listed []bucket.Object, _ error) {
	err := t.request(sweepTimeout, func(ctx context.Context) (err error) {
		listed, err = t.Bucket.List(ctx, folder, "")
		return err
	})
	return listed, err
}

// audit returns the node's objects. It expects only those that were there before it asked.
func (t *Tier) audit(banks []Bank) ([]bucket.Object, error) {
	expected := make([][]*history.File, len(banks))
	for i, bank := range banks {
		var release func()
		expected[i], release = bank.Sealed()
		defer release()
	}
	listed, err := t.list(t.ownFolder())
	if err != nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, o := range listed {
		sizes[o.Name] = o.Bytes
	}
	for i, bank := range banks {
		for _, f := range expected[i] {
			if o, remote := f.Remote().(*object); remote && sizes[o.Object.String()] != f.Bytes {
				o.missing.Store(true)
				_ = bank.Reopen(f, func() (bool, error) { return false, bank.Note(f.Number.NotInBucket()) })
			}
		}
	}
	return listed, nil
}

// deleteUnnamed looks at what is in use before it reads the stubs. No stub is made of an object that is not in use.
func (t *Tier) deleteUnnamed(listed []bucket.Object, ready bool) error {
	doomed := map[string]bool{}
	t.mu.Lock()
	for _, o := range listed {
		if uses, known := t.uses[bucket.Target(o.Name)]; uses == 0 && (known || ready && isObjectName(o.Name)) {
			doomed[o.Name] = true
		}
	}
	maps.DeleteFunc(t.uses, func(name string, uses int) bool { return uses == 0 && !doomed[name] })
	t.mu.Unlock()
	if len(doomed) == 0 {
		return nil
	} else if err := t.eachStub(t.dir, func(id objectID) { delete(doomed, id.String()) }); err != nil {
		return err
	}
	return t.deleteAll(t.ownFolder(), slices.Sorted(maps.Keys(doomed)))
}

// isObjectName also takes the name of what an upload left, as it was killed.
func isObjectName(name string) bool {
	name = bucket.Target(name)
	return len(name) == len(objectID{}.String()) && strings.Trim(name, "0123456789abcdef") == ""
}

func (t *Tier) deleteAll(folder string, names []string) (err error) {
	for i := 0; i < len(names) && err == nil; i++ {
		err = t.request(sweepTimeout, func(ctx context.Context) error { return t.Bucket.Delete(ctx, folder+names[i]) })
	}
	return err
}

// eachStub also finds those of shards that have been set aside. It fails if a folder is renamed under it.
func (t *Tier) eachStub(dir string, visit func(objectID)) error {
	names, err := t.fs.List(dir)
	for i := 0; i < len(names) && err == nil; i++ {
		path := t.fs.PathJoin(dir, names[i])
		if strings.HasSuffix(path, history.StubSuffix) {
			var s *stub
			if s, err = openStub(t.fs, path); err == nil {
				visit(s.Object)
				err = s.file.Close()
			} else if errors.Is(err, os.ErrNotExist) {
				_, err = t.fs.Stat(dir)
			}
		} else if info, gone := t.fs.Stat(path); gone == nil && info.IsDir() {
			err = t.eachStub(path, visit)
		} else if dir == t.dir {
			err = gone
		}
	}
	return err
}

// lingering reports that some object is still in use, as by a snapshot, although no bank has its file.
func (t *Tier) lingering(banks []Bank) bool {
	t.mu.Lock()
	used := maps.Clone(t.uses)
	t.mu.Unlock()
	for _, bank := range banks {
		files, release := bank.Sealed()
		for _, f := range files {
			if o, remote := f.Remote().(*object); remote {
				delete(used, o.Object.String())
			}
		}
		release()
	}
	maps.DeleteFunc(used, func(_ string, uses int) bool { return uses == 0 })
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(used) > 0 || t.sweepDue
}

// deleteStrangers empties the folders of nodes that have been removed.
func (t *Tier) deleteStrangers(nodes []string) error {
	folders, err := t.list(t.Folder())
	if err != nil {
		return err
	}
	last, now := t.strangers, t.now()
	t.strangers = map[string]time.Time{}
	for _, folder := range folders {
		node, isFolder := strings.CutSuffix(folder.Name, "/")
		if !isFolder || node == t.Node || slices.Contains(nodes, node) {
			continue
		}
		since, known := last[node]
		if !known {
			since = now
		}
		if t.strangers[node] = since; now.Sub(since) >= strangerTime {
			err = errors.Join(err, t.empty(t.Folder()+folder.Name))
		}
	}
	return err
}

func (t *Tier) empty(folder string) error {
	listed, err := t.list(folder)
	var names []string
	for _, o := range listed {
		if isObjectName(o.Name) {
			names = append(names, o.Name)
		}
	}
	return errors.Join(err, t.deleteAll(folder, names))
}
