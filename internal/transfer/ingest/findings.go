package ingest

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/homestead-db/homestead/internal/base/progress"
)

// shownKeys are named for each kind of finding.
const shownKeys = 5

// findings are keys that something is wrong with. It is safe for concurrent use.
type findings struct {
	mu   sync.Mutex
	what map[string]string // by key
	news bool              // since they were printed
}

// set records what is wrong with a key, which may be nothing.
func (f *findings) set(key []byte, what string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.what == nil {
		f.what = map[string]string{}
	}
	if what == "" {
		delete(f.what, string(key))
	} else if f.what[string(key)] != what {
		f.what[string(key)], f.news = what, true
	}
}

func (f *findings) has(key []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.what[string(key)] != ""
}

func (f *findings) all() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.what))
}

func (f *findings) count() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int64(len(f.what))
}

func (f *findings) hasNews() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.news
}

func (f *findings) print(out io.Writer, heading string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.news = false; len(f.what) > 0 {
		say(out, "%s", heading)
	}
	kinds := map[string][]string{}
	for key, what := range f.what {
		kinds[what] = append(kinds[what], key)
	}
	for _, what := range slices.Sorted(maps.Keys(kinds)) {
		say(out, "  %s with %s: %s", progress.Keys(int64(len(kinds[what]))), what, examples(kinds[what]))
	}
}

func examples(keys []string) string {
	var shown []string
	for _, key := range keys[:min(len(keys), shownKeys)] {
		shown = append(shown, quote([]byte(key)))
	}
	if slices.Sort(shown); len(keys) > shownKeys {
		shown = append(shown, "...")
	}
	return strings.Join(shown, ", ")
}

func quote(key []byte) string {
	const shown = 100
	if len(key) > shown {
		return strconv.Quote(string(key[:shown])) + "..."
	}
	return strconv.Quote(string(key))
}

func say(out io.Writer, format string, args ...any) {
	_, _ = fmt.Fprintf(out, format+"\n", args...) // the job matters more than its report
}
