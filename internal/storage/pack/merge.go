// Package pack decides in which order history's entries are written again.
//
// A checkpoint appends what has just been written, so a user's orders end up far apart. A pack is a history
// file in which they lie side by side, oldest first. It is written once and never appended to. Its encoding is
// that of any history file, so one kind of code reads, checks, mends and purges both.
//
// Entries come to a pack in two ways. Merge takes all those of some files, which are being collected. A Queue
// has those that requests have wanted together, and found apart.
package pack

import (
	"cmp"
	"container/heap"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// A group is the keys that begin with the same slot and two more bytes, which are nearly always one user's.
type group uint32

func groupOf(key []byte) group {
	var start [4]byte
	copy(start[:], key)
	return group(binary.BigEndian.Uint32(start[:]))
}

// A Visitor is given entries, which are valid only during the call. Its first error ends the visit.
type Visitor func(*history.Entry) error

// mergeBufferBytes are shared among a merge's runs.
const mergeBufferBytes = 16 << 20

// A run is a stretch of a file that is in the order of groups: a whole pack, or what one checkpoint wrote.
type run struct {
	file       *history.File
	next, last int64 // the offsets of entries
	age, left  int   // its place among the runs, and the entries that it has yet to read

	sweep history.Sweep
	head  history.Entry
	group group
}

// A Source is a file to merge. If Dead is not nil, it knows some of the entries that need no visit.
type Source struct {
	*history.File
	Dead func(history.Pointer) bool
}

// Merge visits the other entries of some files, live or dead, by group and then by age. The files come oldest first.
// It reads each twice, and calls interrupted meanwhile. Its memory does not depend on their size.
func Merge(files []Source, pacer history.Pacer, interrupted func() error, visit Visitor) error {
	var all runs
	for _, f := range files {
		if err := all.find(f, pacer, interrupted); err != nil {
			return err
		}
	}
	for _, r := range all {
		r.sweep.Pacer = smallSteps{pacer, min(mergeBufferBytes/len(all), int(r.last-r.next))}
		if err := r.advance(); err != nil {
			return err
		}
	}
	for heap.Init(&all); len(all) > 0; {
		r := all[0]
		if err := visit(&r.head); err != nil {
			return err
		} else if r.left == 0 {
			heap.Pop(&all)
		} else if err := r.advance(); err != nil {
			return err
		} else {
			heap.Fix(&all, 0)
		}
	}
	return nil
}

// advance notices entries that have turned to zeros since they were counted, and so pass for padding.
func (r *run) advance() (err error) {
	r.left--
	if r.head, err = r.sweep.Next(r.file, r.next); err == nil && (r.left == 0) != (r.head.At.Offset() == r.last) {
		return r.head.At.Foreign()
	}
	r.next, r.group = r.head.At.Offset()+int64(r.head.At.Length), groupOf(r.head.Key)
	return err
}

// runs is a heap.
type runs []*run

// find adds a file's runs. To miss the end of one would only leave some entries out of order, and decoding is most of
// a merge's work. So it looks at one entry in a stride, and at the others only where that has gone backward.
func (h *runs) find(f Source, pacer history.Pacer, interrupted func() error) error {
	const stride = 32
	var r *run
	var starts []history.Pointer
	var unread error
	sweep := history.Sweep{Pacer: pacer, Dead: f.Dead}
	groupAt := func(at history.Pointer) group {
		key, _, err := sweep.Read(f.File, at)
		unread = cmp.Or(unread, err)
		return groupOf(key)
	}
	take := func() error {
		last := groupAt(starts[len(starts)-1])
		inOrder := r != nil && last >= r.group
		for _, at := range starts {
			g := last
			if !inOrder {
				g = groupAt(at)
			}
			if r == nil || g < r.group {
				r = &run{file: f.File, next: at.Offset(), age: len(*h), sweep: history.Sweep{Dead: f.Dead}}
				*h = append(*h, r)
			}
			r.last, r.group, r.left = at.Offset(), g, r.left+1
		}
		starts = starts[:0]
		return cmp.Or(unread, interrupted())
	}
	err := sweep.Locate(f.File, func(at history.Pointer) error {
		if starts = append(starts, at); len(starts) < stride {
			return nil
		}
		return take()
	})
	if err == nil && len(starts) > 0 {
		return take()
	}
	return err
}

func (h *runs) Len() int      { return len(*h) }
func (h *runs) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *runs) Push(r any)    { *h = append(*h, r.(*run)) }

func (h *runs) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.group < b.group || a.group == b.group && a.age < b.age
}

func (h *runs) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

type smallSteps struct {
	history.Pacer
	bytes int
}

func (p smallSteps) StepBytes() int { return min(p.bytes, p.Pacer.StepBytes()) }
