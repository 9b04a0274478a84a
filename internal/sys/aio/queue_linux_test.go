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

const blockBytes = 4 << 10

type extent struct{ offset, length int }

func setUp(t testing.TB, content []byte) (*Queue[extent], *os.File) {
	path := filepath.Join(t.TempDir(), "file")
	written, err := os.Create(path)
	if err == nil {
		_, err = written.Write(content)
		err = errors.Join(err, written.Sync(), written.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	file, unopened := os.Open(path)
	q, err := New[extent]()
	if err := errors.Join(unopened, err, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)); err != nil {
		t.Fatal(err)
	}
	evict(file)
	t.Cleanup(func() {
		if err := errors.Join(q.Close(), file.Close()); err != nil {
			t.Error(err)
		}
	})
	return q, file
}

func evict(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// drain collects only when signalled.
func drain(q *Queue[extent], reads int, ended func(extent, []byte, error)) {
	for q.Submit(); reads > 0; {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(q.Signal()), Events: unix.POLLIN}}, -1)
		_, _ = unix.Read(q.Signal(), make([]byte, 8))
		q.Collect(func(e extent, data []byte, err error) {
			reads--
			ended(e, data, err)
		})
	}
}

func TestReadsReturnWhatTheFileHolds(t *testing.T) {
	random, content := rand.New(rand.NewPCG(1, 2)), make([]byte, 200_001)
	for i := range content {
		content[i] = byte(random.Uint32())
	}
	q, file := setUp(t, content)
	for range 30 {
		reads := 1 + random.IntN(2*readers*batchReads)
		for range reads {
			e := extent{random.IntN(len(content) + blockBytes), []int{1, 700, blockBytes, MaxBytes}[random.IntN(4)]}
			q.Add(file.Fd(), int64(e.offset), e.length, e)
		}
		drain(q, reads, func(e extent, data []byte, err error) {
			want := content[min(e.offset, len(content)):min(e.offset+e.length, len(content))]
			if err != nil || !bytes.Equal(data, want) {
				t.Fatalf("%+v: got %d bytes and %v, want %d", e, len(data), err, len(want))
			}
		})
	}
}

func TestWhatAQueueHasReadIsCached(t *testing.T) {
	content := bytes.Repeat([]byte("0123456"), 10_000)
	q, file := setUp(t, content)
	got := make([]byte, 5000)
	q.Add(file.Fd(), 30_000, len(got), extent{})
	drain(q, 1, func(extent, []byte, error) {})
	var pages unix.Cachestat_t
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{got[:1]}, 30_000, unix.RWF_NOWAIT); err != nil || !Prepare(file.Fd()) {
		t.Skip("the file system cannot read without waiting:", err)
	} else if err := unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0); pages.Cache == 0 && !errors.Is(err, unix.ENOSYS) {
		t.Skip("the system does not say what it has cached:", err)
	}
	if !ReadCached(file.Fd(), got, 30_000) || !bytes.Equal(got, content[30_000:35_000]) {
		t.Error("it was not")
	}
	if ReadCached(file.Fd(), got, int64(len(content)-100)) {
		t.Error("so was more than the file has")
	}
}

func TestAReadThatCannotStartStillEnds(t *testing.T) {
	q, file := setUp(t, []byte("content"))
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
			q, file := setUp(b, bytes.Repeat([]byte{1}, fileBytes))
			cpu := func() time.Duration {
				var used unix.Rusage
				_ = unix.Getrusage(unix.RUSAGE_SELF, &used)
				return time.Duration(used.Utime.Nano() + used.Stime.Nano())
			}
			began, submitting := cpu(), time.Duration(0)
			for i := 0; b.Loop(); i++ {
				if i%200 == 0 {
					evict(file)
				}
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
