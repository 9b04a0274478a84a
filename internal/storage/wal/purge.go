package wal

import "errors"

// Purge begins to rid the disk of every record so far, and returns the first segment that will have none. It ends the
// present one. Earlier segments are deleted as they are released, where they would be recycled, and so is each file
// that is waiting for that. It does no I/O.
func (l *Log) Purge() (from uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open.offset > blockBytes || len(l.open.data) > 0 {
		l.endBatch(l.open.segment+1, blockBytes)
	}
	d := l.segments
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cleanFrom, d.stale, d.spares = l.open.segment, append(d.stale, d.spares...), nil
	d.wake(d.janitor)
	return d.cleanFrom
}

// Purged reports whether the files from before the last Purge are gone.
func (l *Log) Purged() bool {
	d := l.segments
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.tidying && !d.preparing && !d.readyUnwanted() && len(d.stale) == 0 && len(d.headers) > 0 && d.headers[0].number >= d.cleanFrom
}

// tidy is one round of the janitor's.
func (d *directory) tidy() (err error) {
	d.mu.Lock()
	d.tidying = true
	d.mu.Unlock()
	if err = errors.Join(d.closeFinished(), d.retireReleased(), d.cutShort()); err == nil {
		err = d.removeSurplus()
	}
	d.mu.Lock()
	d.tidying = err != nil
	d.mu.Unlock()
	return err
}
