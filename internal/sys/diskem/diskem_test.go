package diskem

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestWritesQueueAndSyncsDoNot(t *testing.T) {
	const ms = time.Millisecond
	var d disk
	for i, step := range []struct {
		now          time.Duration
		bytes, syncs int
		want         time.Duration
	}{
		{0, 0, 1, SyncTime},
		{0, 1_000_000, 0, 2 * ms},
		{ms, 500_000, 2, 2*ms + 2*SyncTime},
		{ms, 0, 1, 2*ms + SyncTime},
		{time.Second, 1, 0, 8192 * time.Nanosecond}, // a whole block, and no credit for the idle time
	} {
		if got := d.book(step.now, step.bytes, step.syncs); got != step.want {
			t.Errorf("step %d takes %v, not %v", i, got, step.want)
		}
	}
}

func TestFilesWaitOnlyOnceTheDiskIsStarted(t *testing.T) {
	if delay := Book(1<<30, 1); delay != 0 {
		t.Fatalf("without a disk, a write takes %v", delay)
	}
	defer Start()()
	file, err := FS(vfs.NewMem()).Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	const bytes, syncs = BytesPerSecond / 100, 30
	content, began := make([]byte, bytes), time.Now()
	_, err = file.Write(content)
	for i := 0; i < syncs && err == nil; i++ {
		err = file.SyncData()
	}
	if took := time.Since(began); err != nil || took < time.Second/100+syncs*SyncTime || WrittenBytes() != bytes {
		t.Errorf("%d bytes were written in %v: %v", WrittenBytes(), took, err)
	}
}

// BenchmarkSync shows how far a wait is from SyncTime.
func BenchmarkSync(b *testing.B) {
	defer Start()()
	for b.Loop() {
		Wait(0, 1)
	}
}
