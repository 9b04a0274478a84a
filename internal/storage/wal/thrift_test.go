package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAThriftyLogKeepsNoSpare(t *testing.T) {
	fs := vfs.NewMem()
	all := writeLog(fs, testDir, 50)
	sparesAfter := func(change func(*Log)) int {
		l, _ := open(fs, testDir)
		change(l)
		check(l.Close()) // waits for the janitor
		return len(numbered(must(fs.List(testDir)), spareSuffix))
	}
	if n := sparesAfter(func(l *Log) { l.Release(all[len(all)-1].at.Segment) }); n < 2 {
		t.Fatalf("only %d files are kept for recycling", n)
	}
	if n := sparesAfter(func(l *Log) { l.SetThrifty(true) }); n != 0 {
		t.Errorf("%d files are kept for recycling, want none", n)
	}
}
