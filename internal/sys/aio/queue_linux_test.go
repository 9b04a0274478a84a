package aio

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

type extent struct{ offset, length int }

func setUp(t testing.TB, content []byte, depth int) (*Queue[extent], *os.File) {
	path := filepath.Join(t.TempDir(), "file")
	written, err := os.Create(path)
	if err == nil {
		_, err = written.Write(content)
		err = errors.Join(err, written.Sync(), written.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	file, err := Open(path)
	if err != nil {
		t.Skip("the file system has no direct I/O:", err)
	}
	q, err := New[extent](depth)
	if err != nil {
		t.Skip("the kernel has no queue to spare:", err)
	}
	t.Cleanup(func() {
		if err := errors.Join(q.Close(), file.Close()); err != nil {
			t.Error(err)
		}
	})
	return q, file
}

// drain collects only when signalled.
func drain(q *Queue[extent], depth int, ended func(extent, []byte, error)) {
	for q.Submit(); q.Room() < depth; {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(q.Signal()), Events: unix.POLLIN}}, -1)
		_, _ = unix.Read(q.Signal(), make([]byte, 8))
		q.Collect(ended)
	}
}

func TestReadsReturnWhatTheFileHolds(t *testing.T) {
	const depth = 16
	random, content := rand.New(rand.NewPCG(1, 2)), make([]byte, 200_001)
	for i := range content {
		content[i] = byte(random.Uint32())
	}
	q, file := setUp(t, content, depth)
	for range 30 {
		for range 1 + random.IntN(depth) {
			e := extent{random.IntN(len(content) + BlockBytes), []int{1, 700, BlockBytes, MaxBytes}[random.IntN(4)]}
			q.Add(file.Fd(), int64(e.offset), e.length, e)
		}
		drain(q, depth, func(e extent, data []byte, err error) {
			if errors.Is(err, unix.EOPNOTSUPP) {
				t.Skip("the file system cannot read without waiting")
			}
			want := content[min(e.offset, len(content)):min(e.offset+e.length, len(content))]
			if !errors.Is(err, unix.EAGAIN) && (err != nil || !bytes.Equal(data, want)) {
				t.Fatalf("%+v: got %d bytes and %v, want %d", e, len(data), err, len(want))
			}
		})
	}
}

func TestAReadThatCannotStartStillEnds(t *testing.T) {
	q, file := setUp(t, []byte("content"), 3)
	for i, fd := range []uintptr{file.Fd(), 1 << 30, file.Fd()} {
		q.Add(fd, 0, 1, extent{offset: i})
	}
	drain(q, 3, func(e extent, _ []byte, err error) {
		if errors.Is(err, unix.EBADF) != (e.offset == 1) {
			t.Errorf("read %d ended in %v", e.offset, err)
		}
	})
}

// An op is one batch, from its first Add to its last byte.
func BenchmarkBatch(b *testing.B) {
	const fileBytes = 256 << 20
	for _, size := range []int{1, 4, 16} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			q, file := setUp(b, bytes.Repeat([]byte{1}, fileBytes), size)
			cpu := func() time.Duration {
				var used unix.Rusage
				_ = unix.Getrusage(unix.RUSAGE_SELF, &used)
				return time.Duration(used.Utime.Nano() + used.Stime.Nano())
			}
			began, submitting := cpu(), time.Duration(0)
			for b.Loop() {
				for range size {
					q.Add(file.Fd(), rand.Int64N(fileBytes), 600, extent{})
				}
				at := time.Now()
				q.Submit()
				submitting += time.Since(at)
				drain(q, size, func(extent, []byte, error) {})
			}
			b.ReportMetric(float64(submitting)/float64(b.N), "submit-ns/op")
			b.ReportMetric(float64(cpu()-began)/float64(b.N), "cpu-ns/op")
		})
	}
}
