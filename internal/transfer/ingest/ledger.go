package ingest

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A ledger knows which of the cluster's keys are the import's own, and so may be replaced or deleted. Its file has a
// line that names the job, and then eight bytes of hash for each key, written before the key is.
//
// The file is not synced. If a power cut shortens it, some keys pass for another's, and are reported.
type ledger struct {
	path, job string
	resumed   bool
	removed   bool

	mu   sync.Mutex
	file *os.File // nil until the first claim, so an import that is refused leaves none
	// seenIn has the last walk that found each key in the source.
	seenIn map[uint64]uint32
	walk   uint32
}

const ledgerPrefix = "homestead import 1 "

func openLedger(path, job string) (*ledger, error) {
	l := &ledger{path: path, job: fmt.Sprintf("%s%016x\n", ledgerPrefix, xxhash.Sum64String(job)), seenIn: map[uint64]uint32{}}
	if err := l.open(0); errors.Is(err, os.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	if err := l.read(); err != nil {
		return nil, errors.Join(err, l.close())
	}
	l.resumed = true
	return l, nil
}

func (l *ledger) open(flags int) (err error) {
	if l.file, err = os.OpenFile(l.path, os.O_RDWR|os.O_APPEND|flags, 0o600); err != nil {
		return err
	}
	if err := unix.Flock(int(l.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another import is using %s: %w", l.path, err), l.close())
	}
	return nil
}

func (l *ledger) read() error {
	in, line := bufio.NewReader(l.file), make([]byte, len(l.job))
	if _, err := io.ReadFull(in, line); err != nil || string(line) != l.job {
		return fmt.Errorf("%s is not the state of an import with this source, cluster and --tag: delete it, or give another --state", l.path)
	}
	for size := int64(len(line)); ; size += 8 {
		var hash [8]byte
		switch _, err := io.ReadFull(in, hash[:]); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return l.file.Truncate(size)
		case err != nil:
			return err
		}
		l.seenIn[binary.LittleEndian.Uint64(hash[:])] = 0
	}
}

func (l *ledger) close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// remove gives up the keys, as far as any later import is concerned.
func (l *ledger) remove() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file == nil || l.removed {
		return nil
	}
	l.removed = true
	return os.Remove(l.path)
}

func (l *ledger) beginWalk() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.walk++
}

// owns reports whether a key is the import's, and whether this walk had found it already. It notes that it now has, if it does.
func (l *ledger) owns(key []byte, found bool) (owned, seen bool) {
	hash := xxhash.Sum64(key)
	l.mu.Lock()
	defer l.mu.Unlock()
	walk, owned := l.seenIn[hash]
	if owned && found {
		l.seenIn[hash] = l.walk
	}
	return owned, owned && walk == l.walk
}

func (l *ledger) claim(keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var out []byte
	if l.file == nil {
		if err := l.open(os.O_CREATE | os.O_EXCL); err != nil {
			return err
		}
		out = []byte(l.job)
	}
	for _, key := range keys {
		hash := xxhash.Sum64(key)
		l.seenIn[hash], out = l.walk, binary.LittleEndian.AppendUint64(out, hash)
	}
	_, err := l.file.Write(out)
	return err
}

// unseen reports whether this walk has yet to find some key of the import's.
func (l *ledger) unseen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, walk := range l.seenIn {
		if walk != l.walk {
			return true
		}
	}
	return false
}
