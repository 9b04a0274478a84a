package ingest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unique"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/transfer/jsonl"
)

// UseFile makes the source an RDB file or one of JSON lines, which it reads through for damage. It needs the Tags. Unless
// there are Homes, it takes any that the file has.
func (o *Options) UseFile(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", file.Name())
	}
	f, sum := &fileSource{file: file, opened: info}, sha256.New()
	if f.content, err = rdb.OpenFile(file, info.Size()); errors.Is(err, rdb.ErrNotAFile) {
		f.content, err = o.openLines(file, info.Size())
	}
	if err == nil {
		_, err = io.Copy(sum, file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	o.SourceName, o.OpenSource = fmt.Sprintf("%x", sum.Sum(nil)), func() (Source, error) { return f, nil }
	return nil
}

func (o *Options) openLines(file *os.File, size int64) (content, error) {
	homes := map[string]unique.Handle[string]{}
	lines, err := jsonl.OpenFile(file, size, func(key []byte, home string) error {
		if home == "" || o.Homes != "" {
			return nil
		}
		name := string(partition.Of([]byte(o.Tags.nameOf(string(key)))))
		if earlier, twice := homes[name]; twice && !strings.EqualFold(earlier.Value(), home) {
			return fmt.Errorf("%.100q was given the home %.100q on an earlier line; --homes would take the place of all these", name, earlier.Value())
		}
		homes[name] = unique.Make(home)
		return nil
	})
	if errors.Is(err, jsonl.ErrNotAFile) {
		err = fmt.Errorf("%w, and %w; if it is compressed, unpack it first", rdb.ErrNotAFile, err)
	} else if len(homes) > 0 {
		o.Homes, o.fileHomes = file.Name(), homes
	}
	return lines, err
}

// content is that of a file, which can be read any number of times.
type content interface {
	Size() int64
	Each(visit func(*rdb.Item) error) error
}

type fileSource struct {
	file    *os.File
	opened  os.FileInfo
	content content
	counts  map[int]load.Count
	// tagged has the hashes of the keys whose names --tag could give to another.
	tagged set[uint64]
}

func (*fileSource) server() *load.Server { return nil }

func (f *fileSource) survey(context.Context, func(error)) ([]*load.Part, error) {
	now, err := f.file.Stat()
	if err == nil && (now.Size() != f.opened.Size() || !now.ModTime().Equal(f.opened.ModTime())) {
		err = fmt.Errorf("%s has been written to since the import began", f.file.Name())
	}
	return nil, err
}

func (f *fileSource) count(context.Context, []*load.Part) (map[int]load.Count, error) {
	return f.counts, nil
}

func (f *fileSource) size(context.Context, []*load.Part) (int64, progress.Unit, error) {
	return f.content.Size(), progress.Bytes, nil
}

// each visits the file's keys, until the context ends.
func (f *fileSource) each(ctx context.Context, visit func(*rdb.Item)) error {
	err := f.content.Each(func(item *rdb.Item) error {
		visit(item)
		return context.Cause(ctx)
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s: %w", f.file.Name(), err)
	}
	return err
}

func (f *fileSource) findTagged(p *pass) error {
	return f.each(p.crew.ctx, func(item *rdb.Item) {
		if _, could := p.Tags.undo(item.Key); could && item.Database == p.Database {
			f.tagged.put(xxhash.Sum64(item.Key), true)
		}
	})
}

// walk takes a key for missing if it has expired by the cluster's clock, as a server would that loaded the file.
func (f *fileSource) walk(p *pass, meter *progress.Meter) error {
	first := f.counts == nil
	if first && len(p.Tags) > 0 {
		if err := f.findTagged(p); err != nil {
			return err
		}
	}
	var offset, expired int64
	now := p.Cluster.Clock().Earliest()
	live := func(expiresAt int64) bool { return expiresAt == 0 || expiresAt > now }
	f.counts = map[int]load.Count{}
	err := f.each(p.crew.ctx, func(item *rdb.Item) {
		meter.Add(item.Offset - offset)
		if offset = item.Offset; live(item.ExpiresAt) {
			c := f.counts[item.Database]
			f.counts[item.Database] = load.Count{Keys: c.Keys + 1, Expiring: c.Expiring + min(item.ExpiresAt, 1)}
		}
		if item.Database != p.Database {
			return
		}
		r := &reading{name: []byte(p.Tags.nameOf(string(item.Key))), Item: &load.Item{Entry: item.Entry, Lacks: item.Lacks}}
		if len(r.name) != len(item.Key) && f.tagged.has(xxhash.Sum64(r.name)) {
			r.name, r.Value, r.Lacks = item.Key, rdb.Value{}, sameName
		}
		if !live(item.ExpiresAt) {
			r.Item, expired = &load.Item{Entry: rdb.Entry{Key: item.Key}}, expired+1
		}
		_ = p.crew.add(string(r.name), r) // which fails only as the context ends
	})
	if err == nil && first && expired > 0 {
		say(p.Out, "The file has %s whose time to live has run out, by the cluster's clock.", progress.Keys(expired))
	}
	return err
}
