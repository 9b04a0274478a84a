package ingest

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/progress"
)

// shownKeys are named for each kind of finding.
const shownKeys = 5

// findings are keys that something is wrong with, by what that is. It is safe for concurrent use.
type findings struct {
	mu    sync.Mutex
	kinds map[string]*finding
	keys  map[uint64]bool
}

type finding struct {
	count    int64
	examples []string
}

// add counts a key, unless it has been.
func (f *findings) add(what string, key []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.keys == nil {
		f.kinds, f.keys = map[string]*finding{}, map[uint64]bool{}
	}
	if f.keys[xxhash.Sum64(key)] {
		return
	}
	if f.keys[xxhash.Sum64(key)] = true; f.kinds[what] == nil {
		f.kinds[what] = new(finding)
	}
	kind := f.kinds[what]
	if kind.count++; len(kind.examples) < shownKeys {
		kind.examples = append(kind.examples, quote(key))
	}
}

func (f *findings) has(key []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.keys[xxhash.Sum64(key)]
}

func (f *findings) count() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int64(len(f.keys))
}

func (f *findings) print(out io.Writer, heading string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.keys) > 0 {
		say(out, "%s", heading)
	}
	for _, what := range slices.Sorted(maps.Keys(f.kinds)) {
		kind, more := f.kinds[what], ""
		if slices.Sort(kind.examples); kind.count > shownKeys {
			more = ", ..."
		}
		say(out, "  %s with %s: %s%s", progress.Keys(kind.count), what, strings.Join(kind.examples, ", "), more)
	}
}

func say(out io.Writer, format string, args ...any) {
	_, _ = fmt.Fprintf(out, format+"\n", args...) // the job matters more than its report
}
