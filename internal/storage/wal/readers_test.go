package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestReadsShareAnOpenSegment(t *testing.T) {
	var opens atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			opens.Add(1)
		}
		return nil
	}))
	all := writeLog(fs, testDir, 100)
	l, _ := open(fs, testDir)
	opens.Store(0)
	for _, want := range all {
		if got := must(l.Read(want.at)); string(got) != want.record {
			t.Fatalf("the record at %+v is wrong", want.at)
		}
	}
	if segments := int64(all[len(all)-1].at.Segment); opens.Load() > segments || segments <= maxReaders {
		t.Errorf("%d records in %d segments took %d opens", len(all), segments, opens.Load())
	}
	l.Release(all[len(all)-1].at.Segment)
	l.segments.mu.Lock()
	if len(l.segments.readers) > 0 {
		t.Error("a released segment stays open, and so keeps its room")
	}
	l.segments.mu.Unlock()
	check(l.Close())
}
