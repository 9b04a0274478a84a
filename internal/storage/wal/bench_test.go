package wal

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"
)

// A busy node's sync carries about 30 KB, and its log keeps about 2 GiB.
const (
	benchRecordBytes = 1250
	benchKeptBytes   = 2 << 30
)

func benchRecord() []byte {
	record := make([]byte, benchRecordBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record)
	return record
}

// measure returns a function that reports the CPU and disk writes since.
func measure(b *testing.B) (report func()) {
	var start, end syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &start))
	return func() {
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &end))
		cpuNanos := end.Utime.Nano() + end.Stime.Nano() - start.Utime.Nano() - start.Stime.Nano()
		b.ReportMetric(float64(cpuNanos)/float64(b.N), "cpu-ns/op")
		b.ReportMetric(float64(end.Oublock-start.Oublock)*512/float64(b.N), "disk-B/op")
	}
}

func BenchmarkSync(b *testing.B) {
	for _, c := range []struct {
		name         string
		records      int
		keptSegments uint32
	}{
		{"2KB/new files", 2, benchKeptBytes / defaultSegmentBytes},
		{"30KB/new files", 24, benchKeptBytes / defaultSegmentBytes},
		{"30KB/recycled", 24, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			l, record := must(Open(b.TempDir(), Options{}, nil)), benchRecord()
			report := measure(b)
			for b.Loop() {
				var at Location
				for range c.records {
					at = l.Append(nil, record)
				}
				check(l.Sync())
				l.Release(at.Segment - min(at.Segment, c.keptSegments))
			}
			report()
			check(l.Close())
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	dir, record := b.TempDir(), benchRecord()
	l := must(Open(dir, Options{}, nil))
	for i := range benchKeptBytes / benchRecordBytes {
		if l.Append(nil, record); i%2000 == 0 {
			check(l.Sync())
		}
	}
	check(l.Close())
	b.SetBytes(benchKeptBytes)
	report := measure(b)
	for b.Loop() {
		l := must(Open(dir, Options{}, func(got []byte, _ Location) error {
			if !bytes.HasPrefix(got, record[:8]) {
				return ErrDamaged
			}
			return nil
		}))
		check(l.Close())
	}
	report()
}
