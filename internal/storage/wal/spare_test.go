package wal

import (
	"bytes"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// fillOverHalf syncs a record of which a segment holds only one.
func fillOverHalf(l *Log, text string) logged {
	record := strings.Repeat(text, testSegmentBytes/2/len(text))
	r := logged{record, l.Append(nil, []byte(record))}
	check(l.Sync())
	return r
}

func await(l *Log, met func(*directory) bool) {
	for d, done := l.segments, false; !done; time.Sleep(100 * time.Microsecond) {
		d.mu.Lock()
		done = met(d)
		d.mu.Unlock()
	}
}

func awaitReady(l *Log) (s *spare) {
	await(l, func(d *directory) bool { s = d.ready; return s != nil })
	return s
}

func TestAPurgeTakesThePreparedFileToo(t *testing.T) {
	for _, midway := range []bool{false, true} {
		disk := vfs.NewMem()
		l, _ := open(disk, testDir)
		fillOverHalf(l, "secret")
		check(l.Close())
		for _, spare := range numbered(must(disk.List(testDir)), spareSuffix) {
			check(disk.Remove(testDir + "/" + fileName(spare, spareSuffix)))
		}

		var hold atomic.Bool
		opening, proceed := make(chan struct{}), make(chan struct{})
		l, _ = open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, spareSuffix) && hold.CompareAndSwap(true, false) {
				close(opening)
				<-proceed
			}
			return nil
		})), testDir)
		l.Append(nil, []byte("short"))
		check(l.Sync())
		l.Release(2)
		await(l, func(d *directory) bool { return len(d.spares) == 1 })
		hold.Store(true)
		fillOverHalf(l, "harmless")
		if <-opening; !midway {
			close(proceed)
			awaitReady(l)
		}

		from := l.Purge()
		l.Append(nil, []byte("short"))
		check(l.Sync())
		if l.Release(from); midway {
			await(l, func(d *directory) bool { return len(d.headers) == 1 && !d.tidying })
			if l.Purged() {
				t.Error("it counts as purged while an old file is being prepared")
			}
			close(proceed)
		}
		for !l.Purged() {
			time.Sleep(100 * time.Microsecond)
		}
		check(l.Close())
		for _, name := range must(disk.List(testDir)) {
			if bytes.Contains(readFile(disk, testDir+"/"+name), []byte("secret")) {
				t.Errorf("midway %v: the value is in %s", midway, name)
			}
		}
	}
}

func TestAThriftyLogGivesUpThePreparedFile(t *testing.T) {
	fs := vfs.NewMem()
	l, _ := open(fs, testDir)
	fillOverHalf(l, "first")
	awaitReady(l)
	l.SetThrifty(true)
	fillOverHalf(l, "second")
	check(l.Close())
	if spares := numbered(must(fs.List(testDir)), spareSuffix); len(spares) != 0 {
		t.Errorf("it keeps the spares %v", spares)
	}
}
