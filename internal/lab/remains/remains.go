// Package remains searches a node's folder for what should have been erased. It decodes every file, and reads what
// has been deleted or replaced as well as what is live.
package remains

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/sequencer"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Search returns the files under dir that have some text in them. It begins again if files come or go
// meanwhile, and fails on one that is half written.
func Search(dir string, cluster *topology.Cluster, text string) (paths []string, err error) {
	for {
		before := names(dir)
		if paths, err = search(dir, cluster, text); slices.Equal(before, names(dir)) {
			return paths, err
		}
	}
}

func names(dir string) (all []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // the search meets any error too
		all = append(all, path)
		return nil
	})
	return all
}

func search(dir string, cluster *topology.Cluster, text string) (paths []string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		found := has(content, text)
		note := func(key, value []byte) { found = found || has(key, text) || has(value, text) }
		switch {
		case err != nil:
		case strings.HasSuffix(path, ".sst"):
			err = readTable(content, note)
		case strings.HasSuffix(path, ".history"):
			err = readHistory(path, cluster, note)
		}
		if found {
			paths = append(paths, path)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	return paths, err
}

// has also looks inside compressed effects, which logs and checkpoints have. It tries every offset, as
// a recycled file of the log has records that nothing leads to.
func has(content []byte, text string) bool {
	var effects []byte
	for i, b := range content {
		if b == 0 {
			continue
		}
		if length, n := binary.Uvarint(content[i:]); n > 0 && length <= uint64(len(content)-i-n) {
			if effects = sequencer.ExpandEffects(effects, content[i+n:][:length]); bytes.Contains(effects, []byte(text)) {
				return true
			}
		}
	}
	return bytes.Contains(content, []byte(text))
}

func readTable(content []byte, visit func(key, value []byte)) error {
	table, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return err
	}
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return errors.Join(err, table.Close())
	}
	for kv := it.First(); kv != nil && err == nil; kv = it.Next() {
		var value []byte
		value, _, err = kv.Value(nil)
		visit(kv.K.UserKey, value)
	}
	return errors.Join(err, it.Close(), table.Close())
}

// readHistory opens a copy of the file's shard, as only that knows the file's dictionary and the salt of its checksums.
func readHistory(path string, cluster *topology.Cluster, visit func(key, value []byte)) error {
	dir := filepath.Dir(path)
	name := filepath.Base(dir)[:5]
	first, err := strconv.Atoi(name)
	if err != nil {
		return err
	}
	memory := vfs.NewMem()
	if _, err := vfs.Clone(vfs.Default, memory, dir, "/store/"+name); err != nil {
		return err
	}
	s, err := store.Open("/store", store.Options{FS: memory, MemoryBytes: 16 << 20})
	if err != nil {
		return err
	}
	data, _, err := s.Shard(cluster.SlotsOf(cluster.ShardOf(topology.Slot(first))))
	if err != nil {
		return errors.Join(err, s.Close())
	}
	files := data.HoldFiles()
	i := slices.IndexFunc(files.Files(), func(f *history.File) bool { return f.Number.Name() == filepath.Base(path) })
	if err = errors.New("its shard does not name it"); i >= 0 {
		err = (&history.Sweep{Pacer: pace.None{}}).VisitAll(files.Files()[i], 0, func(_ history.Pointer, key, value []byte) bool {
			visit(key, value)
			return true
		})
	}
	files.Release()
	return errors.Join(err, s.Close())
}
