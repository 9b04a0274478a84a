package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

var errFault = errors.New("the bucket has failed")

// A faultyBucket fails some writes. Of those, some have only stalled, and take effect later.
type faultyBucket struct {
	buckettest.Memory
	mu      sync.Mutex
	random  *rand.Rand // nil while it is well
	stalled []func()
	// replaced is told of an object that another takes the place of.
	replaced func(name string, old, fresh []byte)
}

func (b *faultyBucket) Put(ctx context.Context, name string, data []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	data = bytes.Clone(data)
	put := func() {
		if old, err := b.Get(ctx, name); err == nil {
			b.replaced(name, old, data)
		}
		_ = b.Memory.Put(ctx, name, data)
	}
	if b.random == nil || b.random.IntN(12) > 0 {
		put()
		return nil
	} else if b.random.IntN(2) == 0 {
		b.stalled = append(b.stalled, put)
	}
	return errFault
}

// A trial has several writers back one shard up.
type trial struct {
	*shard
	bucket  *faultyBucket
	random  *rand.Rand
	writers [3]*Generation
	// values has what the users' keys held after each write, and erasedAt when each was last erased.
	values   map[stream.Date]map[string]string
	erasedAt map[string]stream.Date
	now      map[string]string
}

func newTrial(t *testing.T, seed uint64, format wire.Version) *trial {
	r := &trial{
		shard: newShard(t, nil), bucket: new(faultyBucket), random: rand.New(rand.NewPCG(seed, 0)),
		values: map[stream.Date]map[string]string{}, erasedAt: map[string]stream.Date{}, now: map[string]string{},
	}
	r.archive = must(Create(t.Context(), r.bucket, nil, originIn(format)))
	r.bucket.replaced = func(name string, old, fresh []byte) {
		if (strings.Contains(name, logFolder) || strings.Contains(name, erasedFolder)) &&
			!bytes.Equal(must(r.archive.unseal(name, 0, old)), must(r.archive.unseal(name, 0, fresh))) {
			t.Errorf("%s has been replaced by a different one", name)
		}
	}
	return r
}

func (r *trial) use(writes int) {
	for range writes {
		n := r.random.IntN(8)
		if user := fmt.Sprint("u", n); r.random.IntN(25) == 0 {
			r.erasedAt[user] = r.write(lane.ID(n%2), "", "HS.ERASE", user).Date
			delete(r.now, user)
		} else {
			r.now[user] = fmt.Sprintf("<%s at %d>", user, r.date)
			r.write(lane.ID(n%2), "", "SET", user, r.now[user])
		}
		r.values[r.date] = maps.Clone(r.now)
	}
}

// catchUp stores a few entries, of lanes that each writer picks differently. The date stands still until it has all.
func (r *trial) catchUp(j *Journal, g *Generation) (done bool, err error) {
	var entries []stream.Entry
	end := g.End
	for len(entries) < 4 && end.Cursor != r.cursor {
		id := lane.ID(r.random.IntN(2))
		if i := slices.IndexFunc(r.entries, func(e stream.Entry) bool { return e.Lane == id && e.Position == end.Cursor[id].Position+1 }); i >= 0 {
			entries, end.Cursor[id] = append(entries, r.entries[i]), r.entries[i].Point
		}
	}
	if done = end.Cursor == r.cursor; done {
		end.Date = r.date
	}
	if j != nil {
		return done, j.Append(r.Context(), g, entries, end)
	}
	_, err = g.Append(r.Context(), entries, end)
	return done, err
}

func (r *trial) run() {
	r.use(10)
	r.writers[0] = r.copy()
	for round := range 8 {
		r.use(8 + r.random.IntN(12))
		r.bucket.random = r.random
		for range 16 {
			w := &r.writers[r.random.IntN(len(r.writers))]
			if *w == nil {
				*w = must(r.archive.Newest(r.Context(), 0, Forever))
			} else if _, err := r.catchUp(nil, *w); err != nil {
				*w = nil
			}
		}
		r.bucket.random = nil
		switch r.land(); round % 4 {
		case 1:
			r.writers[0] = r.copy()
		case 2:
			must(r.archive.Prune(r.Context(), 0, r.date-stream.Date(r.random.IntN(60))*1e6, false))
		}
	}
	r.use(6)
	last := must(r.archive.Newest(r.Context(), 0, Forever))
	for done := false; !done; {
		done = must(r.catchUp(nil, last))
	}
}

func (r *trial) land() {
	for _, put := range r.bucket.stalled {
		put()
	}
	r.bucket.stalled = nil
}

// restores fails the test if a moment is read, but is not exact.
func (r *trial) restores(at, asOf stream.Date, when string) error {
	r.Helper()
	c, err := r.read(at)
	if err != nil {
		return err
	}
	text, want := fmt.Sprint(c), 0
	for user, value := range r.values[asOf] {
		if r.erasedAt[user] <= asOf {
			if want++; !strings.Contains(text, value) {
				r.Fatalf("%s, the moment %d lacks %s", when, at, value)
			}
		}
	}
	if strings.Count(text, " at 1") != want {
		r.Fatalf("%s, the moment %d should have %d values: %q", when, at, want, text)
	}
	return nil
}

// audit returns the damage that a listing or a verification names.
func (r *trial) audit(when string) (damage error) {
	r.Helper()
	catalog, err := r.archive.Catalog(r.Context())
	damage = errors.Join(err, catalog.Damage())
	for _, s := range catalog.Spans() {
		for _, date := range []stream.Date{s.From, s.From + stream.Date(r.random.Int64N(int64(s.To-s.From)/1e6+1))*1e6, s.To} {
			if err := r.restores(date, date, when); err != nil {
				r.Fatalf("%s, the moment %d is listed, and gives %v", when, date, err)
			}
		}
	}
	for _, at := range []stream.Date{Latest, Ends} {
		if err := r.restores(at, r.date, when); err != nil && (damage == nil || !errors.Is(err, ErrDamaged)) {
			r.Fatalf("%s, the last moment gives %v, and the listing %v", when, err, damage)
		}
	}
	if g := must(r.archive.Newest(r.Context(), 0, Forever)); damage == nil { // in format 6, a copy does not name its list
		damage = r.archive.EndOf(g).Each(r.Context(), 0, func(*Partition) error { return nil })
	}
	return damage
}

func TestEveryListedMomentIsExactOrTheDamageIsNamed(t *testing.T) {
	for seed := range uint64(16) {
		format := []wire.Version{firstFormat, wire.Newest}[seed%2]
		t.Run(fmt.Sprintf("seed %d in format %d", seed, format), func(t *testing.T) {
			r := newTrial(t, seed, format)
			if r.run(); r.audit("with nothing lost") != nil {
				t.Fatal(r.audit("with nothing lost"))
			}
			newest := must(r.archive.Newest(t.Context(), 0, Forever)).folder
			for _, kind := range []string{copyName, headName, indexName, partsFolder, erasedFolder, logFolder, logFolder + "last"} {
				var name string
				var data []byte
				r.bucket.Edit(func(all map[string][]byte) {
					prefix, last := strings.CutSuffix(newest+kind, "last")
					names := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(name string) bool {
						// Nothing needs a list whose segment was never stored.
						stray := kind == erasedFolder && !strings.HasSuffix(name, copyName) && all[strings.Replace(name, erasedFolder, logFolder, 1)] == nil
						return stray || !strings.HasPrefix(name, prefix)
					})
					if last {
						name = names[len(names)-1]
					} else if len(names) > 0 {
						name = names[r.random.IntN(len(names))]
					}
					data = all[name]
					delete(all, name)
				})
				if name == "" {
					continue
				}
				// Other writers' segments may have all that one had, and then every moment is still exact.
				if r.audit("without "+name) == nil && !strings.HasPrefix(kind, logFolder) {
					t.Errorf("the loss of %s is not named", name)
				}
				r.bucket.Edit(func(all map[string][]byte) { all[name] = data })
			}
		})
	}
}
