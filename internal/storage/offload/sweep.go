package offload

import (
	"cmp"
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
// one that nothing names is deleted, unless another folder may need it: see Origin and Claim. One goroutine calls it.
//
// Nodes are all those of the region, or nil unless this one is ready. Until then it may be running without
// its volume, and so leaves alone the objects that it knows nothing of.
func (t *Tier) Sweep(banks []Bank, nodes []string) error {
	t.mu.Lock()
	rivals, claimed := t.Claim.rivals()
	purges := t.purges
	t.sweepDue = !claimed
	t.mu.Unlock()
	listed, err := t.audit(banks)
	t.audited.Store(true)
	if err != nil || !claimed {
		return err
	}
	s := &sweep{Tier: t, served: map[Branch]bool{}, left: slices.Clone(rivals)}
	if err := s.deleteUnnamed(listed, nodes != nil); err != nil || nodes == nil {
		return err
	}
	if !t.lingering(banks) {
		t.mu.Lock()
		t.swept = purges
		t.mu.Unlock()
	}
	if err := s.deleteStrangers(nodes); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.spared = s.left
	return nil
}

// Unaudited reports that no sweep has yet tried to find the node's objects. The tier may be nil.
func (t *Tier) Unaudited() bool { return t != nil && !t.audited.Load() }

// Spared returns the objects that nothing here names, and that another folder may need. The tier may be nil.
func (t *Tier) Spared() []string {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.spared
}

// A sweep is one call of Sweep.
type sweep struct {
	*Tier
	served map[Branch]bool
	left   []string
}

// discard deletes objects that this node has no use for, unless a copy of it may have.
func (s *sweep) discard(folder string, names []string) error {
	if rivals, claimed := s.Claim.rivals(); claimed && len(rivals) == 0 {
		return s.deleteAll(folder, names)
	}
	for _, name := range names {
		s.left = append(s.left, folder+name)
	}
	return nil
}

// deleteStrays takes objects of other folders. It deletes those whose data the cluster has gone on with.
func (s *sweep) deleteStrays(folder string, names []string) error {
	var doomed []string
	var unjudged error
	for _, name := range names {
		branch := originOf(bucket.Target(name)).Branch
		if _, asked := s.served[branch]; !asked {
			served, err := s.Serves(branch)
			s.served[branch], unjudged = served && err == nil, cmp.Or(unjudged, err)
		}
		if s.served[branch] {
			doomed = append(doomed, name)
		} else {
			s.left = append(s.left, folder+name)
		}
	}
	return cmp.Or(s.discard(folder, doomed), unjudged)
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
			if o, remote := f.Remote().(*object); remote && sizes[o.Object.String()] != o.key.objectBytes(f.Bytes) {
				o.missing.Store(true)
				_ = bank.Reopen(f, func() (bool, error) { return false, bank.Note(f.Number.NotInBucket()) })
			}
		}
	}
	return listed, nil
}

// deleteUnnamed looks at what is in use before it reads the stubs. No stub is made of an object that is not in use.
func (s *sweep) deleteUnnamed(listed []bucket.Object, ready bool) error {
	own, strays, owner := map[string]bool{}, map[string]bool{}, s.Owner()
	s.mu.Lock()
	for _, o := range listed {
		switch uses, known := s.uses[bucket.Target(o.Name)]; {
		case uses != 0:
		case known && originOf(bucket.Target(o.Name)).Owner == owner:
			own[o.Name] = true
		case ready && isObjectName(o.Name):
			strays[o.Name] = true
		}
	}
	maps.DeleteFunc(s.uses, func(name string, uses int) bool { return uses == 0 && !own[name] })
	s.mu.Unlock()
	if len(own)+len(strays) == 0 {
		return nil
	} else if err := s.eachStub(s.dir, func(id objectID) { delete(own, id.String()); delete(strays, id.String()) }); err != nil {
		return err
	} else if err := s.discard(s.ownFolder(), slices.Sorted(maps.Keys(own))); err != nil {
		return err
	}
	return s.deleteStrays(s.ownFolder(), slices.Sorted(maps.Keys(strays)))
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
		} else if dir == t.dir || !errors.Is(gone, os.ErrNotExist) {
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

// A stranger is a node that has something in the bucket, and is not among the region's.
type stranger struct {
	claims []string
	// contents are those of its claims. They change if the node belongs to a cluster that this one was copied from.
	contents string
	since    time.Time
}

// deleteStrangers empties the folders of nodes that have been removed.
func (s *sweep) deleteStrangers(nodes []string) error {
	listed, err := s.list(s.Folder())
	found, now := map[string]stranger{}, s.now()
	for _, o := range listed {
		node, isClaim := claimant(o.Name)
		folder, isFolder := strings.CutSuffix(o.Name, "/")
		if isFolder {
			node = folder
		}
		if err != nil || !isFolder && !isClaim || node == s.Node || slices.Contains(nodes, node) {
			continue
		}
		its := found[node]
		if isClaim {
			var content string
			content, err = s.readClaim(o.Name)
			its.claims, its.contents = append(its.claims, o.Name), its.contents+content
		}
		found[node] = its
	}
	if err != nil {
		return err
	}
	for node, its := range found {
		its.since = now
		if last, known := s.strangers[node]; known && last.contents == its.contents {
			its.since = last.since
		}
		if found[node] = its; now.Sub(its.since) >= strangerTime {
			err = errors.Join(err, s.empty(s.Folder()+node+"/"), s.discard(s.Folder(), its.claims))
		}
	}
	s.strangers = found
	return err
}

func (s *sweep) empty(folder string) error {
	listed, err := s.list(folder)
	var names []string
	for _, o := range listed {
		if isObjectName(o.Name) {
			names = append(names, o.Name)
		}
	}
	return errors.Join(err, s.deleteStrays(folder, names))
}
