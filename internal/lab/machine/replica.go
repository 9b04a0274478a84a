package machine

import (
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Route says where a batch goes: to a machine, which logs it and meanwhile sends it on. The
// machine answers once all of Awaited have, and if Sync is set, once its own copy is on its disk.
type Route struct {
	Member          int
	Sync            bool
	Awaited, Others []Route
}

// A Batch stands for the writes of one beat.
type Batch struct {
	Route
	Payload []byte
}

// A replica does no more with a batch than any store must that has Homestead's layout.
type replica struct {
	log     *scratchLog
	dialled chan struct{} // closed once members is complete
	members []*rpc.Client
}

// Take is called by other machines' replicas.
func (r *replica) Take(batch Batch, _ *struct{}) (err error) {
	<-r.dialled
	answers := make(chan *rpc.Call, len(batch.Awaited)+1)
	for _, next := range batch.Awaited {
		if err := r.send(next, batch.Payload, answers); err != nil {
			return err
		}
	}
	if turn := r.log.append(batch.Payload); batch.Sync {
		err = r.log.sync(turn)
	}
	for range batch.Awaited {
		err = errors.Join(err, (<-answers).Error)
	}
	for _, next := range batch.Others {
		go r.send(next, batch.Payload, nil) //nolint:errcheck // it is only traffic
	}
	return err
}

func (r *replica) send(route Route, payload []byte, answers chan *rpc.Call) error {
	if route.Member < 0 || route.Member >= len(r.members) || r.members[route.Member] == nil {
		return fmt.Errorf("no connection to machine %d; all need the same list of nodes", route.Member)
	}
	r.members[route.Member].Go("replica.Take", Batch{route, payload}, nil, answers)
	return nil
}

const scratchLogBytes = 16 << 20

// A scratchLog overwrites a file in a circle. Appends that arrive during a sync share the next.
type scratchLog struct {
	mu      sync.Mutex
	pending []byte
	taken   int // how often pending has been taken to be written

	writing sync.Mutex
	file    vfs.File
	offset  int64
}

func newScratchLog(dir string) (*scratchLog, error) {
	created, err := os.CreateTemp(dir, "homestead-probe-")
	if err != nil {
		return nil, err
	}
	file, err := vfs.Default.OpenReadWrite(created.Name(), vfs.WriteCategoryUnspecified)
	if err = errors.Join(err, created.Close(), os.Remove(created.Name())); err != nil {
		return nil, err
	}
	_, err = file.Write(make([]byte, scratchLogBytes)) // so that the file system has nothing of its own to record later
	if err = errors.Join(err, file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &scratchLog{file: file}, nil
}

func (l *scratchLog) append(payload []byte) (turn int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pending = append(l.pending, payload...)
	return l.taken
}

func (l *scratchLog) sync(turn int) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	var group []byte
	if l.taken == turn {
		group, l.pending, l.taken = l.pending, nil, turn+1
	}
	l.mu.Unlock()
	if len(group) == 0 {
		return nil
	}
	if l.offset+int64(len(group)) > scratchLogBytes {
		l.offset = 0
	}
	n, err := l.file.WriteAt(group, l.offset)
	l.offset += int64(n)
	return errors.Join(err, l.file.SyncData())
}
