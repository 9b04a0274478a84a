package wal

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// The preparer does what a change of segment needs and a commit need not wait for. Before the change it
// opens the next file and reserves its blocks. Afterwards it notes the newest segment.
// It never writes to a file, and until its first sync that file is one more spare to whoever opens the log.

// A spare is an open file that can become a segment.
type spare struct {
	number    uint32
	file      vfs.File
	recycled  bool
	cleanFrom uint32 // the directory's, when the file was chosen
}

// expect says that a segment will soon need a file.
func (d *directory) expect(segment uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.expected != segment {
		d.expected = segment
		d.wake(d.preparer)
	}
}

// takeReady returns the file that was prepared, if there is one. It does no I/O.
func (d *directory) takeReady() (s spare, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.expected = 0; d.ready == nil || d.readyUnwanted() {
		return spare{}, false
	}
	s, d.ready = *d.ready, nil
	return s, true
}

// readyUnwanted reports that the janitor is to delete the prepared file. It needs mu held.
func (d *directory) readyUnwanted() bool {
	return d.ready != nil && (d.thrifty || d.ready.recycled && d.ready.cleanFrom != d.cleanFrom)
}

// takeSpare returns the file that was prepared, or else prepares one.
func (d *directory) takeSpare() (spare, error) {
	if s, ok := d.takeReady(); ok {
		return s, nil
	}
	return d.openSpare()
}

// openSpare opens a file to recycle, or else creates one.
func (d *directory) openSpare() (s spare, err error) {
	d.mu.Lock()
	if last := len(d.spares) - 1; last >= 0 { // the newest, so that files beyond the need lie idle
		s, d.spares = spare{number: d.spares[last], recycled: true, cleanFrom: d.cleanFrom}, d.spares[:last]
	} else {
		d.lastSpare++
		s.number = d.lastSpare
	}
	d.mu.Unlock()
	if s.file, err = d.fs.OpenReadWrite(d.pathOf(s.number, spareSuffix), vfs.WriteCategoryUnspecified); err == nil {
		directio.Use(s.file, true)
		directio.Reserve(s.file, directio.RoundUp(d.segmentBytes))
	}
	return s, err
}

// prepare is one round of the preparer's.
func (d *directory) prepare() error {
	d.mu.Lock()
	newest := d.headers[len(d.headers)-1].number
	wanted := d.expected > newest && d.ready == nil && !d.thrifty && !d.closed
	d.preparing = wanted
	d.mu.Unlock()
	if err := d.noteNewest(newest); err != nil || !wanted {
		return err
	}
	s, err := d.openSpare()
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ready, d.preparing = &s, false; d.readyUnwanted() { // as of just now
		d.wake(d.janitor)
	}
	return nil
}

// closeLater takes a file that is no longer written.
func (d *directory) closeLater(file vfs.File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.finished = append(d.finished, file)
	d.wake(d.janitor)
}

func (d *directory) closeFinished() (err error) {
	d.mu.Lock()
	files := d.finished
	d.finished = nil
	d.mu.Unlock()
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}
