package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// A file has its own name only once it is whole. Until then a second says how far it has come.
const partialSuffix, stateSuffix = ".partial", ".partial-state"

// An Output is where an export goes.
type Output struct {
	io.Writer
	file *os.File // nil for a stream
	path string
	done state
}

type state struct {
	Job    string      `json:"job"`
	Date   stream.Date `json:"date"`
	Shards int         `json:"shards"`
	Keys   int64       `json:"keys"`
	Bytes  int64       `json:"bytes"`
	// Of is the moment's ShardCount. v0.8.0 noted none.
	Of int `json:"of,omitempty"`
	// Erasures is a digest of those that the backup had in these shards, before they were written.
	Erasures uint64 `json:"erasures"`
	// Partial are the partitions that were left out, as they were being restored.
	Partial []string `json:"partial,omitempty"`
	// Filling says that the keys include the note of a whole restore.
	Filling bool `json:"filling,omitempty"`
	// Sends are those in the outboxes of these shards.
	Sends []sends.Unsettled `json:"sends,omitempty"`
}

// ToStream returns an output that cannot resume.
func ToStream(w io.Writer) *Output { return &Output{Writer: w} }

// ToFile returns one that goes on from where a job of the same name stopped. A job without a name cannot resume.
func ToFile(path, job string, replace bool) (*Output, error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file; without --out, the export goes to standard output", path)
	} else if err == nil && !replace {
		return nil, fmt.Errorf("%s exists; --replace overwrites it", path)
	}
	o := &Output{path: path}
	saved, err := os.ReadFile(path + stateSuffix)
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if err != nil && !replace {
		flags |= os.O_EXCL // or else it is somebody else's
	}
	if o.file, err = os.OpenFile(path+partialSuffix, flags, 0o600); err != nil {
		return nil, err
	}
	if o.Writer = o.file; unix.Flock(int(o.file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		return nil, errors.Join(fmt.Errorf("another export is writing %s", o.file.Name()), o.file.Close())
	}
	size, err := o.file.Seek(0, io.SeekEnd)
	if json.Unmarshal(saved, &o.done) != nil || o.done.Job != job || job == "" || o.done.Bytes > size {
		o.done = state{Job: job}
	}
	if err = errors.Join(err, o.file.Truncate(o.done.Bytes), o.save()); err != nil {
		return nil, errors.Join(err, o.file.Close())
	}
	return o, nil
}

// Resumes returns the moment of the export that it goes on with, if any.
func (o *Output) Resumes() (at stream.Date, resumes bool) { return o.done.Date, o.done.Shards > 0 }

// rewind discards all that has been written.
func (o *Output) rewind() error {
	o.done = state{Job: o.done.Job}
	return errors.Join(o.save(), o.file.Truncate(0))
}

func (o *Output) save() error {
	text, err := json.Marshal(o.done)
	if err != nil {
		return err
	}
	return atomicfile.Write(o.path+stateSuffix, text, 0o600)
}

func (o *Output) endShard(at stream.Date, keys int64) error {
	if o.file == nil {
		return nil
	}
	size, err := o.file.Seek(0, io.SeekEnd)
	if err = errors.Join(err, o.file.Sync()); err != nil {
		return err
	}
	o.done.Date, o.done.Shards, o.done.Keys, o.done.Bytes = at, o.done.Shards+1, keys, size
	return o.save()
}

func (o *Output) finish() error {
	if o.file == nil {
		return nil
	}
	if err := os.Rename(o.file.Name(), o.path); err != nil {
		return err
	}
	o.done.Job = ""
	return atomicfile.SyncEntry(o.path)
}

// Close leaves nothing behind, unless the job can resume from it.
func (o *Output) Close() (err error) {
	if o.file == nil {
		return nil
	}
	if o.done.Job == "" || o.done.Shards == 0 {
		err = errors.Join(os.RemoveAll(o.file.Name()), os.Remove(o.path+stateSuffix))
	}
	return errors.Join(err, o.file.Close())
}
