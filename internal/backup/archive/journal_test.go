package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// journalTrial runs one on a fake clock.
func journalTrial(t *testing.T, seed uint64, test func(*trial)) {
	newShard(t, nil) // the compressor's channels must not be made inside the bubble
	synctest.Test(t, func(t *testing.T) {
		r := newTrial(t, seed, wire.Newest)
		r.use(10)
		r.copy()
		test(r)
	})
}

// resume returns the newest generation, for a writer.
func (r *trial) resume() (*Generation, error) {
	g, err := r.archive.Newest(r.Context(), 0, Forever)
	if err == nil {
		err = errors.Join(g.Damage, g.Settle(r.Context()))
	}
	return g, err
}

// keepUp makes some writes, and stores all that a generation lacks.
func (r *trial) keepUp(j *Journal, g *Generation, writes int) {
	r.use(writes)
	for done := false; !done; {
		done = must(r.catchUp(j, g))
	}
}

func (r *trial) objects(within string) (names []string) {
	r.bucket.Edit(func(all map[string][]byte) {
		names = slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool { return !strings.Contains(name, within) })
	})
	return names
}

func TestWhatAJournalHasTakenIsRestoredWhateverBefallsItsWriters(t *testing.T) {
	for seed := range uint64(16) {
		journalTrial(t, seed, func(r *trial) {
			journals := []*Journal{NewJournal(), NewJournal(), NewJournal()}
			stored := r.date
			for range 12 {
				for range 30 {
					if r.bucket.random = nil; r.random.IntN(3) == 0 {
						r.bucket.random = r.random
					}
					r.use(r.random.IntN(2))
					i := r.random.IntN(1 + int(seed)%len(r.writers))
					g, err := r.writers[i], error(nil)
					if g == nil {
						r.writers[i], err = r.resume()
					} else if _, err = r.catchUp(journals[i], g); err == nil {
						stored = max(stored, g.End.Date)
					} else if r.random.IntN(2) == 0 {
						_ = g.Leave(r.Context())
					} else {
						journals[i] = NewJournal() // its process has died
					}
					if errors.Is(err, errFault) {
						r.writers[i] = nil
					} else {
						r.check(err)
					}
				}
				r.bucket.random = nil
				r.land()
				if catalog := must(r.archive.Catalog(r.Context())); catalog.Latest() < stored || catalog.Damage() != nil {
					r.Fatalf("seed %d: the backup reaches %d and not %d (%v)", seed, catalog.Latest(), stored, catalog.Damage())
				}
				if !slices.ContainsFunc(slices.Collect(maps.Values(r.erasedAt)), func(at stream.Date) bool { return at > stored }) {
					r.check(r.restores(stored, stored, "amid faults"))
				}
			}
			r.keepUp(NewJournal(), must(r.resume()), 5)
			r.check(r.audit("after the faults"))

			r.check(r.archive.PruneJournals(r.Context(), 0, r.date+2*abandonedAfter))
			if left := r.objects(journalsFolder); len(left) > 0 {
				r.Errorf("seed %d: pruning has left %q", seed, left)
			}
			r.check(r.audit("after pruning"))
		})
	}
}

func TestPruningTakesADeadWritersJournalAndLeavesALiveOne(t *testing.T) {
	journalTrial(t, 4, func(r *trial) {
		r.keepUp(NewJournal(), must(r.resume()), 5)
		dead, j, g := r.objects(journalsFolder), NewJournal(), must(r.resume())
		r.keepUp(j, g, 5)
		live := slices.DeleteFunc(r.objects(journalsFolder), func(name string) bool { return slices.Contains(dead, name) })
		pruned := make(chan error, 1)
		go func() { pruned <- r.archive.PruneJournals(r.Context(), Forever, 0) }()
		for ; len(pruned) == 0; time.Sleep(2 * time.Second) {
			r.keepUp(j, g, 1)
		}
		if r.check(<-pruned); !slices.Equal(r.objects(journalsFolder), live) {
			r.Errorf("pruning has left %q, and not %q", r.objects(journalsFolder), live)
		}
		r.check(r.audit("after pruning"))
	})
}

// A stalling bucket calls a function before it stores the next page.
type stalling struct {
	bucket.Bucket
	stall func()
}

func (s *stalling) Put(ctx context.Context, name string, data []byte) error {
	if stall := s.stall; stall != nil && strings.HasPrefix(name, journalsFolder) {
		s.stall = nil
		stall()
	}
	return s.Bucket.Put(ctx, name, data)
}

func TestAWriterThatWasTakenForDeadReportsOnlyWhatTheBackupHas(t *testing.T) {
	for seed := range uint64(8) {
		journalTrial(t, seed, func(r *trial) {
			b := &stalling{Bucket: r.archive.bucket}
			r.archive.bucket = b
			j, g := NewJournal(), must(r.resume())
			for range 5 {
				r.keepUp(j, g, 1)
			}
			prune := func() { r.check(r.archive.PruneJournals(r.Context(), Forever, 0)) }
			if b.stall = prune; seed%2 == 0 {
				b.stall = nil
				prune()
			}
			r.keepUp(j, g, 1)
			if catalog := must(r.archive.Catalog(r.Context())); catalog.Latest() < g.End.Date || catalog.Damage() != nil {
				r.Errorf("the backup reaches %d and not %d (%v)", catalog.Latest(), g.End.Date, catalog.Damage())
			}
			r.check(r.audit("after the writer has gone on"))
		})
	}
}

func TestPruningTakesAnUnfinishedCopyThatWouldAddNoMoment(t *testing.T) {
	journalTrial(t, 6, func(r *trial) {
		r.use(5)
		unfinished := r.archive.NewGeneration(0, r.date, stream.Cursor{})
		must(unfinished.NewCopyWriter(nil).Close(r.Context()))
		r.use(50)
		r.copy()
		newest := must(r.resume())
		for _, cutoff := range []stream.Date{newest.From - 1, newest.From} {
			must(r.archive.Prune(r.Context(), 0, cutoff, false))
			if left := r.objects(unfinished.folder); (len(left) == 0) != (cutoff == newest.From) {
				r.Errorf("pruning at %d, with a copy of %d, has left %q", cutoff, newest.From, left)
			}
		}
	})
}

func TestTheLossOfAnyObjectOfAJournalIsNamedOrCostsNothing(t *testing.T) {
	journalTrial(t, 1, func(r *trial) {
		j, g := NewJournal(), must(r.resume())
		for own := g; own.End == g.End || r.date < g.From+100e6; own = must(r.archive.Newest(WithoutJournals(r.Context()), 0, Forever)) {
			r.keepUp(j, g, 1)
		}
		r.check(r.audit("with nothing lost"))
		names := append(r.objects(journalsFolder), r.objects(markerPrefix)...)
		if len(names) != slots+1 {
			r.Fatalf("the journal has %q", names)
		}
		for _, name := range names {
			var data []byte
			r.bucket.Edit(func(all map[string][]byte) {
				data = all[name]
				delete(all, name)
			})
			if damage := r.audit("without " + name); (damage == nil) != strings.Contains(name, markerPrefix) {
				r.Errorf("the loss of %s gives %v", name, damage)
			}
			r.bucket.Edit(func(all map[string][]byte) { all[name] = data })
		}
		if r.check(g.Leave(r.Context())); len(r.objects(journalsFolder))+len(r.objects(markerPrefix)) > 0 {
			r.Error("the journal has outlasted its last generation")
		}
		r.check(r.audit("after its writer has left"))
	})
}

func TestAMomentIsReadAfterItsPagesHaveBeenOverwritten(t *testing.T) {
	journalTrial(t, 2, func(r *trial) {
		j, g := NewJournal(), must(r.resume())
		for i := range 3 * slots {
			r.date += 1e6
			r.write(0, "", "SET", fmt.Sprint("key", i), i)
			r.keepUp(j, g, 0)
		}
		m := must(r.archive.At(r.Context(), Latest, nil))
		count := func() (partitions int) {
			r.check(m.Each(context.Background(), 0, func(p *Partition) error {
				if strings.HasPrefix(string(p.Name), "key") {
					partitions++
				}
				return nil
			}))
			return partitions
		}
		for lap := range 3 {
			if got := count(); got != 3*slots {
				r.Errorf("after %d laps the moment has %d users", lap, got)
			}
			for i := range slots {
				r.write(0, "", "SET", fmt.Sprint("key", lap, "-", i), i)
				r.keepUp(j, g, 0)
			}
		}
		if segments := len(r.objects(logFolder)); segments > 12 {
			r.Errorf("six laps have made %d segments", segments)
		}
	})
}

func TestACheckFindsThatADeadWritersJournalLacksASlot(t *testing.T) {
	journalTrial(t, 3, func(r *trial) {
		r.keepUp(NewJournal(), must(r.resume()), 5)
		dead, g := r.objects(journalsFolder), must(r.resume())
		r.keepUp(NewJournal(), g, 5)
		check := g.Checker()
		r.check(check(r.Context()))
		r.bucket.Edit(func(all map[string][]byte) { delete(all, dead[7]) })
		if damage := must(r.archive.Catalog(r.Context())).Damage(); damage == nil {
			r.Fatal("a reader does not miss the slot")
		} else if err := check(r.Context()); !errors.Is(err, ErrDamaged) {
			r.Errorf("the writer's check gives %v, though a reader finds that %v", err, damage)
		}
	})
}
