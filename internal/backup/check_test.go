package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const copyEvery = 100 * time.Second

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// startAgents runs all six until the test ends. One may have a folder of its own.
func startAgents(t *testing.T, s *mockShard, region string, stray topology.NodeID) (folder bucket.Folder, troubles func() string) {
	folder, own := bucket.Folder(t.TempDir()), bucket.Folder(t.TempDir())
	var agents []*Agent
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for id := topology.NodeID(1); id <= 6; id++ {
		s.change(func() { s.kept[id] = time.Hour })
		schedule := Schedule{To: folder, Region: region, Every: copyEvery, Keep: time.Hour, BytesPerSecond: 1 << 20}
		if id == stray {
			schedule.To = own
		}
		a := NewAgent(schedule, topology.Node{ID: id, Region: topology.Region(id / 4)}, mockHost{s, id}, slog.New(slog.DiscardHandler))
		running.Go(func() { a.Run(t.Context()) })
		agents = append(agents, a)
	}
	return folder, func() (all string) {
		for _, a := range agents {
			all += a.Trouble()
		}
		return all
	}
}

func ageOf(t *testing.T, b bucket.Bucket) time.Duration {
	return time.Since(must(must(archive.Open(t.Context(), b, nil)).Catalog(t.Context())).Latest().Time())
}

func TestANodeWithoutTheSharedFolderLeavesTheWorkToOthers(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		folder, troubles := startAgents(t, s, "a", 3)
		pass(10 * time.Second)
		s.change(func() { s.dead[2] = true })
		if pass(time.Minute); ageOf(t, folder) > 3*time.Second || !strings.Contains(troubles(), errNotShared.Error()) {
			t.Errorf("the backup is %v old, and the troubles are %q", ageOf(t, folder), troubles())
		}
		for _, down := range []bool{true, false} {
			s.change(func() { s.dead[1], s.dead[4], s.dead[5], s.dead[6] = down, down, down, down })
			pass(40 * time.Second)
		}
		if ageOf(t, folder) > 3*time.Second && troubles() == "" {
			t.Error("that node has taken the work while it was alone, and nobody says so")
		}
	})
}

func TestAReplicaThatHasLeftHasNoTrouble(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		_, troubles := startAgents(t, s, "a", 6)
		for _, left := range []bool{false, true, false} {
			s.change(func() { s.dead[6] = left })
			if pass(15 * time.Second); (troubles() == "") != left {
				t.Errorf("the troubles are %q (the replica has left: %t)", troubles(), left)
			}
		}
	})
}

func TestChangesAreStoredWhileNoCopyCanBeMade(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		folder, troubles := startAgents(t, s, "", 0)
		pass(10 * time.Second)
		s.change(func() { s.full = true })
		if pass(copyEvery + time.Minute); ageOf(t, folder) > 10*time.Second || troubles() == "" {
			t.Errorf("the backup is %v old, and the troubles are %q", ageOf(t, folder), troubles())
		}
	})
}

func TestAFailureIsLastingOnlyOnceItHasBeenRepeated(t *testing.T) {
	withMockShard(t, func(t *testing.T, shard *mockShard) {
		s := NewAgent(Schedule{}, topology.Node{}, mockHost{shard, 1}, slog.New(slog.DiscardHandler)).newStandby(0)
		for waited := time.Duration(0); waited <= passingTime; waited += restTime {
			if s.note(io.EOF); s.Trouble() == "" || (s.LastingTrouble() != "") != (waited == passingTime) {
				t.Errorf("after %v, the trouble is %q, and the lasting one %q", waited, s.Trouble(), s.LastingTrouble())
			}
			pass(restTime)
		}
		for i, fail := range []func(error){s.note, s.damaged, s.copyFailed} {
			s.note(nil)
			if fail([]error{errNotShared, io.EOF, io.EOF}[i]); s.LastingTrouble() == "" {
				t.Errorf("%q does not count at once", s.Trouble())
			}
		}
	})
}

func TestABackupWithAHoleTakesANewCopy(t *testing.T) {
	for _, kind := range []string{"log/0*", "index", "copy"} {
		withMockShard(t, func(t *testing.T, s *mockShard) {
			folder, _ := startAgents(t, s, "", 0)
			pass(70 * time.Second) // for a first segment
			must(0, os.Remove(must(filepath.Glob(filepath.Join(string(folder), "shards/*/*", kind)))[0]))
			pass(20 * time.Second)
			m, err := must(archive.Open(t.Context(), folder, nil)).At(t.Context(), archive.Latest, nil)
			if err == nil {
				err = m.Each(t.Context(), 0, func(*archive.Partition) error { return nil })
			}
			if err != nil || time.Since(m.Date.Time()) > 3*time.Second {
				t.Errorf("some time after the loss of %s, the latest moment gives %v, or is old", kind, err)
			}
		})
	}
}

func TestABackupWithAChangedObjectTakesANewCopy(t *testing.T) {
	for _, kind := range []string{"log/0*", "index", "parts/*"} {
		withMockShard(t, func(t *testing.T, s *mockShard) {
			folder, _ := startAgents(t, s, "", 0)
			pass(70 * time.Second) // for a first segment
			path := must(filepath.Glob(filepath.Join(string(folder), "shards/*/*", kind)))[0]
			data := must(os.ReadFile(path))
			data[len(data)/2]++
			must(0, os.WriteFile(path, data, 0o600))
			pass(60 * time.Second)
			m, err := must(archive.Open(t.Context(), folder, nil)).At(t.Context(), archive.Latest, nil)
			if err == nil {
				err = m.Each(t.Context(), 0, func(*archive.Partition) error { return nil })
			}
			if err != nil || time.Since(m.Date.Time()) > 3*time.Second {
				t.Errorf("a minute after a change to %s, the latest moment gives %v, or is old", kind, err)
			}
		})
	}
}

func TestWritesWithoutADateAreStoredWithTheNextThatIsKnown(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		folder, _ := startAgents(t, s, "", 0)
		pass(10 * time.Second)
		began := stream.DateOf(time.Now())
		s.change(func() { s.doubtedAt = began })
		pass(20 * time.Second)
		s.change(func() { s.doubtedAt = 0 })
		pass(10 * time.Second)
		spans, segments := must(must(archive.Open(t.Context(), folder, nil)).Catalog(t.Context())).Spans(), must(filepath.Glob(string(folder)+"/shards/*/*/log/*-undated"))
		if len(segments) != 1 || len(spans) != 2 || spans[0].To > began || spans[1].From < began+stream.Date(19*time.Second) {
			t.Errorf("they are in %d segments, and the spans are %v", len(segments), spans)
		}
	})
}

func TestTheWorkReturnsToItsRegion(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		startAgents(t, s, "b", 0)
		for _, down := range []bool{false, true, false} {
			s.change(func() { s.dead[4], s.dead[5], s.dead[6] = down, down, down })
			pass(30 * time.Second)
			var working []topology.NodeID
			s.change(func() {
				for id, at := range s.readAt {
					if time.Since(at) < time.Second {
						working = append(working, id)
					}
				}
			})
			if len(working) != 1 || (working[0] < 4) != down {
				t.Fatalf("the nodes %v do the work (its region is down: %t)", working, down)
			}
		}
	})
}

// An addedHost has a third region, with an entry in its lane, once added is set.
type addedHost struct {
	mockHost
	added *bool
}

func (h addedHost) Origin() archive.Origin {
	o := h.mockHost.Origin()
	h.change(func() {
		if *h.added {
			o.Added = []string{"c"}
		}
	})
	return o
}

func (h addedHost) Ask(ctx context.Context, r *stream.Request) (*stream.Response, error) {
	response, err := h.mockHost.Ask(ctx, r)
	if len(h.Origin().Added) > 0 && r.Op == stream.Read {
		if response.Cursor[2].Position = 1; r.Cursor[2].Position == 0 {
			response.Entries = append(response.Entries, stream.Entry{Lane: 2, Point: response.Cursor[2]})
		}
	}
	return response, err
}

func TestARegionIsNamedBeforeItsEntriesAreStored(t *testing.T) {
	withMockShard(t, func(t *testing.T, s *mockShard) {
		folder, host := bucket.Folder(t.TempDir()), addedHost{mockHost{s, 2}, new(false)}
		s.kept[2] = time.Hour
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		a := NewAgent(Schedule{To: folder, Every: time.Hour, Keep: time.Hour, BytesPerSecond: 1 << 20}, topology.Node{ID: 2}, host, slog.New(slog.DiscardHandler))
		running.Go(func() { a.Run(t.Context()) })
		pass(6 * time.Second)
		s.change(func() { *host.added = true })
		pass(segmentTime + pollInterval)
		if added := must(archive.Open(t.Context(), folder, nil)).Added; len(added) != 1 {
			t.Errorf("the backup names the added regions %q", added)
		}
	})
}

// storeEmpty stores a generation without data, from one hour to another.
func storeEmpty(t *testing.T, a *archive.Archive, shard topology.Shard, from, to time.Duration) {
	g := a.NewGeneration(shard, stream.Date(from*time.Hour), stream.Cursor{})
	g.End.Date = stream.Date(to * time.Hour)
	must(0, g.Finish(t.Context(), must(g.NewCopyWriter(nil).Close(t.Context()))))
}

func TestPruningSparesTheLatestMomentOfAllShards(t *testing.T) {
	origin := mockHost{}.Origin()
	origin.Shards = 2
	a := must(archive.Create(t.Context(), bucket.Folder(t.TempDir()), nil, origin))
	for hour := time.Duration(2); hour < 20; hour += 2 {
		storeEmpty(t, a, 0, hour, hour+2)
	}
	storeEmpty(t, a, 1, 2, 5)
	must(0, newPruner(time.Hour, time.Hour).prune(t.Context(), a, 0))
	if spans := must(a.Catalog(t.Context())).Spans(); len(spans) != 1 || spans[0] != (archive.Span{From: stream.Date(4 * time.Hour), To: stream.Date(5 * time.Hour)}) {
		t.Errorf("the spans are %v", spans)
	}
}

func TestVerifyTellsPruningFromDamage(t *testing.T) {
	folder := bucket.Folder(t.TempDir())
	a := must(archive.Create(t.Context(), folder, nil, mockHost{}.Origin()))
	storeEmpty(t, a, 0, 1, 2)
	storeEmpty(t, a, 0, 2, 3)
	generations := must(a.Catalog(t.Context())).Shards[0]
	must(a.Prune(t.Context(), 0, archive.Forever, false))
	if err := Verify(t.Context(), a, generations, 1, io.Discard); err != nil {
		t.Errorf("a backup that is pruned meanwhile gives %v", err)
	}
	must(0, bucket.DeleteAll(t.Context(), folder, ""))
	if err := Verify(t.Context(), a, generations, 1, io.Discard); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("a backup that is emptied meanwhile gives %v", err)
	}
}

func TestARunWaitsForWritesThatAFastClockHasDated(t *testing.T) {
	const began, skew = stream.Date(time.Hour), stream.Date(1900 * time.Millisecond)
	c := &creation{Options: Options{Every: time.Hour}, began: began, stop: func() {}, meter: progress.New(io.Discard, "", progress.Bytes, 0)}
	defer c.meter.Stop()
	c.shards = []*shardCreation{{creation: c}}
	for _, end := range []stream.Date{began + skew, began + 2*skew} {
		if c.shards[0].stored(&archive.Generation{From: began, End: archive.End{Date: end}}, began); (c.reached != 0) != (end > began+skew) {
			t.Errorf("%v after its start, the run has ended: %t", time.Duration(end-began), c.reached != 0)
		}
	}
}

func TestAnotherBackupDoesNotHideTheAgeOfTheScheduledOne(t *testing.T) {
	holds := []stream.Held{{Hold: stream.Hold{Reader: scheduledReader, Complete: 1}}, {Hold: stream.Hold{Reader: ReaderPrefix + " 1", Complete: 2}}}
	if with, without := Complete(holds, true), Complete(holds, false); with != 1 || without != 2 {
		t.Errorf("the backup has reached %d with a schedule, and %d without", with, without)
	} else if Complete(holds[:1], false) != 0 {
		t.Error("a schedule that has been removed still counts, and so as one that has stalled")
	}
}

func TestALossIsFoundInTimeWhenChecksHaveBecomeRare(t *testing.T) {
	slow.SkipIfShort(t)
	const copying = 10 * time.Second
	for kind, limit := range map[string]time.Duration{"log/0*": longestCheckRest, "index": longestCheckRest, "copy": glanceInterval} {
		for age := 11 * time.Minute; age < 11*time.Minute+longestCheckRest; age += 97 * time.Second {
			withMockShard(t, func(t *testing.T, s *mockShard) {
				folder := bucket.Folder(t.TempDir())
				s.kept[2] = time.Hour
				agent := NewAgent(Schedule{To: folder, Every: time.Hour, Keep: time.Hour, BytesPerSecond: 1 << 20}, topology.Node{ID: 2}, mockHost{s, 2}, slog.New(slog.DiscardHandler))
				var running sync.WaitGroup
				t.Cleanup(running.Wait)
				running.Go(func() { agent.Run(t.Context()) })
				pass(age)
				must(0, os.Remove(must(filepath.Glob(filepath.Join(string(folder), "shards/*/*", kind)))[0]))
				pass(limit + copying)
				var copies int
				if s.change(func() { copies = s.snapshots[2] }); copies != 2 || ageOf(t, folder) > 3*time.Second {
					t.Errorf("after the loss of %s at %v, there are %d copies, and the backup is %v old", kind, age, copies, ageOf(t, folder))
				}
			})
		}
	}
}
