package upkeep

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// Flaws are a bank's damaged history files, and what is known of the values that they have lost. Any goroutine may use them.
type Flaws struct {
	first atomic.Pointer[history.Flaw]

	mu    sync.Mutex // under which no other is taken
	files []*history.Flaw
	lost  map[string]*lostValue // by the key of its entry
}

type lostValue struct {
	file  history.Number
	of    history.Summary
	value []byte // nil until it is found
}

// First returns nil while there are none.
func (f *Flaws) First() *history.Flaw { return f.first.Load() }

// Add notes a file, unless it is known.
func (f *Flaws) Add(flaw *history.Flaw) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !slices.ContainsFunc(f.files, func(known *history.Flaw) bool { return known.At.File() == flaw.At.File() }) {
		f.files = append(f.files, flaw)
		f.first.Store(f.files[0])
	}
}

// Clear forgets them all.
func (f *Flaws) Clear() { f.drop(func(history.Number) bool { return true }) }

func (f *Flaws) drop(mended func(history.Number) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files = slices.DeleteFunc(f.files, func(flaw *history.Flaw) bool { return mended(flaw.At.File()) })
	maps.DeleteFunc(f.lost, func(_ string, l *lostValue) bool { return mended(l.file) })
	if len(f.files) == 0 {
		f.first.Store(nil)
	} else {
		f.first.Store(f.files[0])
	}
}

// ready returns a damaged file that waits for no value, or zero.
func (f *Flaws) ready() history.Number {
	f.mu.Lock()
	defer f.mu.Unlock()
	waiting := map[history.Number]bool{}
	for _, l := range f.lost {
		waiting[l.file] = waiting[l.file] || l.value == nil
	}
	for _, flaw := range f.files {
		if !waiting[flaw.At.File()] {
			return flaw.At.File()
		}
	}
	return 0
}

// replacement returns the value that was found for an entry, or else notes that one is wanted.
func (f *Flaws) replacement(m Move) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if l := f.lost[string(m.Key)]; l != nil && l.of == m.Of {
		return l.value
	}
	if f.lost == nil {
		f.lost = map[string]*lostValue{}
	}
	f.lost[string(m.Key)] = &lostValue{file: m.Was.File(), of: m.Of}
	return nil
}

// Wanted returns the keys whose values another replica must supply.
func (f *Flaws) Wanted() (keys [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for key, l := range f.lost {
		if l.value == nil {
			keys = append(keys, []byte(key))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys
}

// Supply reports whether a value is one that is wanted.
func (f *Flaws) Supply(key, value []byte) bool {
	of := history.Summarize(value)
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.lost[string(key)]
	if l == nil || l.value != nil || l.of != of {
		return false
	}
	l.value = append([]byte{}, value...)
	return true
}

// Files returns the numbers of those that are damaged.
func (f *Flaws) Files() (numbers []history.Number) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, flaw := range f.files {
		numbers = append(numbers, flaw.At.File())
	}
	return numbers
}
