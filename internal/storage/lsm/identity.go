package lsm

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// Any whole table would pass Pebble's checks, such as another of its name from a backup. So every start
// skips a random count of file numbers, and no two lives of a folder give a table the same name.
//
// Earlier releases did not. Their tables are hashed at the first start that finds them, into a file
// that is named after its own hash, so that no backup's can take its place.
const (
	// Earlier releases never came to leastSkip. Numbers last for 16 million starts.
	leastSkip  = 1 << 40
	SumsPrefix = "sums-"
)

// skipNumbers leaves a temporary file, which Pebble deletes as it opens, and numbers on from.
func skipNumbers(fs vfs.FS, dir string, names []string) error {
	var last uint64
	for _, name := range names {
		number, _ := strconv.ParseUint(strings.TrimPrefix(strings.TrimSuffix(name, TableSuffix), "MANIFEST-"), 10, 64) // or else zero
		last = max(last, number)
	}
	file, err := fs.Create(fs.PathJoin(dir, fmt.Sprintf("temporary.%d.dbtmp", last+leastSkip+rand.Uint64N(leastSkip))), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// knownTables are those that the manifest had at the start, by name.
type knownTables map[string]*knownTable

type knownTable struct {
	size      int64
	inherited bool // from an earlier release

	mu   sync.Mutex
	sums []uint64 // that it has yet to be compared with

	// An inherited one is judged as Pebble first opens it to write, and that holds for the process: see husk.go.
	judge   *sync.Once
	damage  error
	outline outline // nil unless it has both banks
}

// tableName pads a long number too, so that names still begin with zeros and sort by age, as Pebble's do.
func tableName(number uint64) string {
	if number < leastSkip {
		return fmt.Sprintf("%06d%s", number, TableSuffix)
	}
	return fmt.Sprintf("%020d%s", number, TableSuffix)
}

// PathJoin is how Pebble makes every path of a table. It reads names with any padding.
func (fs *tableFS) PathJoin(parts ...string) string {
	path := fs.FS.PathJoin(parts...)
	if digits, isTable := strings.CutSuffix(fs.PathBase(path), TableSuffix); isTable {
		if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
			return fs.FS.PathJoin(fs.PathDir(path), tableName(number))
		}
	}
	return path
}

// learn reports a table that is missing as damage. The manifest may have lost the merge that replaced it.
func (known knownTables) learn(db *pebble.DB) error {
	levels, err := db.SSTables()
	for _, level := range levels {
		for _, table := range level {
			t := &knownTable{size: -1, inherited: table.BackingSSTNum < leastSkip}
			if !table.Virtual {
				t.size = int64(table.Size)
			}
			if bankBetween(table.Smallest.UserKey, table.Largest.UserKey) == EitherBank {
				t.outline = outline{}
			}
			known[tableName(uint64(table.BackingSSTNum))] = t
		}
	}
	return MarkDamage(err)
}

// verify checks that a file is the table of its name. An inherited one is read whole, once in each process.
func (known knownTables) verify(name string, file vfs.File, size int64) error {
	t := known[name]
	if t == nil {
		return nil
	} else if t.size >= 0 && t.size != size {
		return fmt.Errorf("%w: %s has %d bytes, and was written with %d", pebble.ErrCorruption, name, size, t.size)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.sums) == 0 {
		return nil
	}
	found, err := sumOf(io.NewSectionReader(file, 0, size))
	for _, sum := range t.sums {
		if err == nil && sum != found {
			err = fmt.Errorf("%w: %s has changed since the upgrade", pebble.ErrCorruption, name)
		}
	}
	if err == nil {
		t.sums = nil
	}
	return err
}

func sumOf(r io.Reader) (uint64, error) {
	h := xxhash.New()
	_, err := io.Copy(h, r)
	return h.Sum64(), markUnreadable(err)
}

func sumsName(data []byte) string { return fmt.Sprintf("%s%016x", SumsPrefix, xxhash.Sum64(data)) }

// inherit gives the inherited tables their sums, and saves those of any that have none yet.
func (known knownTables) inherit(fs vfs.FS, dir string, names []string) error {
	for _, name := range names {
		if strings.HasPrefix(name, SumsPrefix) {
			if err := known.loadSums(fs, fs.PathJoin(dir, name)); err != nil {
				return err
			}
		}
	}
	fresh := map[string]uint64{}
	for name, t := range known {
		if t.inherited {
			t.judge = new(sync.Once)
		}
		if t.inherited && len(t.sums) == 0 {
			var sum uint64
			if err := readWith(fs, fs.PathJoin(dir, name), func(r io.Reader) (err error) {
				sum, err = sumOf(r)
				return err
			}); err == nil {
				fresh[name] = sum
			} else if !errors.Is(err, history.ErrDamaged) { // which is for its readers to report
				return err
			}
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	data, _ := json.Marshal(fresh) // never fails
	file, err := fs.Create(fs.PathJoin(dir, sumsName(data)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return cmp.Or(err, file.Sync(), file.Close(), history.SyncDir(fs, dir))
}

// loadSums passes over a file that is torn or damaged.
func (known knownTables) loadSums(fs vfs.FS, path string) error {
	var sums map[string]uint64
	err := readWith(fs, path, func(r io.Reader) error {
		data, err := io.ReadAll(r)
		if err == nil && sumsName(data) == fs.PathBase(path) {
			err = json.Unmarshal(data, &sums)
		}
		return err
	})
	for name, sum := range sums {
		if t := known[name]; t != nil {
			t.sums = append(t.sums, sum)
		}
	}
	if errors.Is(err, history.ErrDamaged) {
		return nil
	}
	return err
}

func readWith(fs vfs.FS, path string, read func(io.Reader) error) error {
	file, err := fs.Open(path)
	if err == nil {
		err = cmp.Or(read(file), file.Close())
	}
	return MarkDamage(markUnreadable(err))
}
