package store

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

// A claimant is a node on some boot of a machine.
type claimant struct {
	*tiered
	saved []byte
}

func newClaimant(t *testing.T) *claimant {
	c := (&claimant{tiered: newTiered(t, vfs.NewCrashableMem(), offload.Nothing)}).boot(1)
	c.tend()
	return c
}

// boot returns a clone of the whole machine, which is also what a reboot leaves.
func (c *claimant) boot(id uint64) *claimant {
	clone := &claimant{new(*c.tiered), c.saved}
	clone.restart()
	clone.store.tier.Claim = &offload.Claim{Boot: id, Saved: c.saved, Save: func(stamps []byte) error {
		clone.saved = stamps
		return nil
	}}
	return clone
}

// tend lets a minute pass, in which some others run too.
func (c *claimant) tend(others ...*claimant) {
	for range time.Minute / offload.ClaimInterval {
		for _, o := range append([]*claimant{c}, others...) {
			check(o.store.tier.Renew(true))
			sweepBucket(o.store, o.store.tier.Node)
		}
	}
}

// uploadAgain leaves the node with no use for the objects that it had.
func (c *claimant) uploadAgain() {
	check(errors.Join(takeRole(c.Bank, offload.Everything), takeRole(c.Bank, offload.Nothing)))
}

func TestACloneOfAMachineDeletesNothingOfItsOriginals(t *testing.T) {
	for name, meanwhile := range map[string]func(*claimant) (running []*claimant){
		"runs on":             func(c *claimant) []*claimant { return []*claimant{c} },
		"uploads, and stops":  func(c *claimant) []*claimant { c.uploadAgain(); return nil },
		"restarts, and stops": func(c *claimant) []*claimant { c.boot(1).tend(); return nil },
		"reboots, and stops":  func(c *claimant) []*claimant { c.boot(4).tend(); return nil },
	} {
		t.Run("the original "+name, func(t *testing.T) {
			original := newClaimant(t)
			clone := original.boot(2)
			running := meanwhile(original)
			clone.uploadAgain()
			clone.tend(running...)
			clone = clone.boot(3)
			if clone.tend(); len(clone.store.tier.Spared()) == 0 || clone.store.PurgesDue() == 0 {
				t.Error("status would not say that objects are left")
			}
			original.restart()
			original.expectAll()
		})
	}
}

// The original has neither started nor uploaded since the image was taken.
func TestACloneDeletesNothingOfAnOriginalThatIsStopped(t *testing.T) {
	for name, start := range map[string]func(clone *claimant){
		"on the image": (*claimant).uploadAgain,
		"on an empty disk": func(clone *claimant) {
			clone.open(vfs.NewMem())
			clone.store.tier.Claim = &offload.Claim{Boot: 2, Save: func([]byte) error { return nil }}
		},
	} {
		t.Run(name, func(t *testing.T) {
			original := newClaimant(t)
			clone := original.boot(2)
			start(clone)
			clone.tend()
			original.restart()
			got, err := dump(original.Bank)
			knownbug.Expect(t, "cloned-machines-deleted-the-real-history", func(t testing.TB) {
				if err != nil || !maps.Equal(got, original.want) {
					t.Errorf("the original has %d of %d keys, with %v", len(got), len(original.want), err)
				}
			})
		})
	}
}

func TestObjectsStillGoOnceANodeIsAlone(t *testing.T) {
	for name, after := range map[string]func(*claimant) *claimant{
		"two reboots": func(c *claimant) *claimant {
			c = c.boot(2)
			check(c.store.tier.Renew(true))
			return c.boot(3)
		},
		"a new disk and machine": func(c *claimant) *claimant {
			c.saved = nil
			return c.boot(2)
		},
		"a return to an old folder": func(c *claimant) *claimant {
			old := c.boot(2)
			c.uploadAgain()
			check(old.store.tier.Claim.Disown())
			return old.boot(2)
		},
		"a clone that has come and gone": func(c *claimant) *claimant {
			c.boot(2).tend(c)
			return c
		},
		"the deletion of what is listed": func(c *claimant) *claimant {
			clone := c.boot(2)
			clone.tend(c)
			for _, name := range clone.store.tier.Spared() {
				check(c.bucket.Delete(t.Context(), name))
			}
			return clone
		},
	} {
		c := after(newClaimant(t))
		c.uploadAgain()
		want := len(filesIn(c.disk, c.dir, "*"+history.StubSuffix)) + 1 // for the claim
		if c.tend(); c.objects() != want || c.store.PurgesDue() != 0 {
			t.Errorf("after %s, there are %d objects, want %d; it lists %v", name, c.objects(), want, c.store.tier.Spared())
		}
		c.expectAll()
	}
}

// bootOn is boot with another bucket.
func (c *claimant) bootOn(id uint64, b *buckettest.Memory) *claimant {
	moved := &claimant{new(*c.tiered), c.saved}
	moved.bucket = b
	return moved.boot(id)
}

// newMover returns a node that has left one bucket for another.
func newMover(t *testing.T) (c *claimant, former *buckettest.Memory) {
	c = (&claimant{tiered: newTiered(t, vfs.NewCrashableMem(), offload.Everything)}).boot(1)
	c.tend()
	former, c = c.bucket, c.bootOn(2, new(buckettest.Memory))
	c.tend()
	return c, former
}

func TestANodeThatReturnsToAFormerBucketTakesItselfForNoClone(t *testing.T) {
	c, former := newMover(t)
	c = c.bootOn(3, former)
	c.tend()
	knownbug.Expect(t, "return-to-a-former-bucket", func(t testing.TB) {
		if spared := c.store.tier.Spared(); len(spared) > 0 {
			t.Errorf("it lists %v", spared)
		}
	})
}

func TestACloneInAFormerBucketDeletesNothingOfAnOriginalThatReturns(t *testing.T) {
	original, former := newMover(t)
	clone := original.bootOn(3, former)
	clone.tend()
	original = original.bootOn(4, former)
	original.tend(clone)
	original.uploadAgain()
	clone.tend()
	clone.now = clone.now.Add(2 * time.Hour)
	clone.tend()
	original.restart()
	original.expectAll()
}

func TestACloneLeavesANodeAloneThatItsOriginalHasGained(t *testing.T) {
	added := newClaimant(t)
	clone := &claimant{tiered: new(*added.tiered)}
	clone.open(vfs.NewMem())
	clone.store.tier.Node = "b"
	pass := func() {
		clone.now = clone.now.Add(2 * time.Hour)
		sweepBucket(clone.store, "b")
	}
	for range 3 {
		added.tend()
		pass()
	}
	added.restart()
	added.expectAll()
	pass()
	added.bucket.Edit(func(all map[string][]byte) {
		for name := range all {
			if strings.HasPrefix(name, "west/a") {
				t.Errorf("%s is left of a node that has gone", name)
			}
		}
	})
}

func TestAStoreSaysUntilItHasLookedForItsObjects(t *testing.T) {
	c := newClaimant(t).boot(2)
	if c.bucket.Edit(func(all map[string][]byte) { clear(all) }); !c.store.tier.Unaudited() {
		t.Error("a node would be ready before it knows that its objects are gone")
	}
	if sweepBucket(c.store); c.store.tier.Unaudited() || c.Damage() == nil {
		t.Errorf("before any claim, a sweep leaves the damage %v", c.Damage())
	}
}
