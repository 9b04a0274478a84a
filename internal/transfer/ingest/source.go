// Package ingest is `homestead import`. It copies the keys of a Valkey, a Redis, an RDB file or another Homestead
// into a cluster.
//
// It copies state, not commands. Whatever prompts it to look at a key, a scan or a notice of change, it reads the
// whole key and replaces the cluster's with that. So any step can be repeated, which is all that it takes to outlive a
// node's death, to resume, and to make up for notices that were lost.
package ingest

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/redis/rdb"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// A Source is where keys come from.
type Source interface {
	// size returns the amount of work that a walk is.
	size(ctx context.Context) (int64, progress.Unit, error)
	// walk visits every key, and tells the meter. The item is nil if it has yet to be read.
	walk(ctx context.Context, meter *progress.Meter, visit func(key string, item *rdb.Item) error) error
	// otherDatabases counts the keys that a walk does not visit, by database.
	otherDatabases(ctx context.Context) (map[int]int64, error)
	// server returns where items are read, if anywhere.
	server() *load.Server
}

// FromServer returns the source that is a running server.
func FromServer(s *load.Server) Source {
	s.Strong = true
	return liveSource{s}
}

type liveSource struct{ *load.Server }

func (s liveSource) server() *load.Server { return s.Server }

func (s liveSource) size(ctx context.Context) (int64, progress.Unit, error) {
	keys, err := s.Count(ctx)
	return keys, progress.Keys, err
}

func (s liveSource) walk(ctx context.Context, meter *progress.Meter, visit func(string, *rdb.Item) error) error {
	return s.Scan(ctx, func(keys []string) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = visit(keys[i], nil)
		}
		meter.Add(int64(len(keys)))
		return err
	})
}

func (s liveSource) otherDatabases(ctx context.Context) (map[int]int64, error) {
	if s.IsHomestead() {
		return nil, nil
	}
	primaries, err := s.Primaries(ctx)
	others := map[int]int64{}
	for i := 0; i < len(primaries) && err == nil; i++ {
		var text string
		text, err = primaries[i].Info(ctx, "keyspace").Result()
		for line := range strings.Lines(text) {
			var db int
			var keys int64
			if n, _ := fmt.Sscanf(line, "db%d:keys=%d", &db, &keys); n == 2 && db != s.Options.DB {
				others[db] += keys
			}
		}
	}
	return others, err
}

// FromFile returns the source that is one database of an RDB file, whose checksum it verifies.
func FromFile(file *os.File, database int) (Source, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", file.Name())
	}
	f, err := rdb.OpenFile(file, info.Size())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return &fileSource{File: f, name: file.Name(), database: database}, nil
}

type fileSource struct {
	*rdb.File
	name     string
	database int
	others   map[int]int64 // as of the last walk
}

func (*fileSource) server() *load.Server { return nil }

func (f *fileSource) size(context.Context) (int64, progress.Unit, error) {
	return f.Size(), progress.Bytes, nil
}

func (f *fileSource) walk(_ context.Context, meter *progress.Meter, visit func(string, *rdb.Item) error) error {
	var offset int64
	var stopped error
	f.others = map[int]int64{}
	err := f.Each(func(item *rdb.Item) error {
		meter.Add(item.Offset - offset)
		if offset = item.Offset; item.Database != f.database {
			f.others[item.Database]++
		} else {
			stopped = visit(string(item.Key), item)
		}
		return stopped
	})
	if err != nil && stopped == nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	return err
}

func (f *fileSource) otherDatabases(context.Context) (map[int]int64, error) { return f.others, nil }

func quote(key []byte) string {
	const shown = 100
	if len(key) > shown {
		return strconv.Quote(string(key[:shown])) + "..."
	}
	return strconv.Quote(string(key))
}
