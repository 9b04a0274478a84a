package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

const (
	shardsFolder = "shards/"
	partsFolder  = "parts/"
	logFolder    = "log/"
	erasedFolder = "erased/"
	indexName    = "index"
	copyName     = "copy"
	headName     = "head"

	// generationDate begins a generation's name, and sorts as dates do.
	generationDate = "20060102T150405.000000000Z"
)

// A Generation is one copy of a shard, and the log after it.
type Generation struct {
	archive *Archive
	Shard   topology.Shard
	folder  string
	// From is the first date that it can be read as of.
	From stream.Date

	// The rest is set by Load.

	// Finished says that the copy is whole. Otherwise the generation is of no use, and has no End.
	Finished bool
	Copy     Copy
	End      End

	// fixed says that End.Cursor is where a Reading stops, whatever has been stored since.
	fixed bool
}

// A Copy describes a generation's.
type Copy struct {
	Cursor stream.Cursor
	// Bytes is its size in the bucket.
	Bytes int64
}

// Code implements wire.Value.
func (x *Copy) Code(c *wire.Codec) {
	c.Stamp()
	x.Cursor.Code(c)
	wire.Int(c, &x.Bytes)
}

// An End is how far a log goes: every write that was confirmed before its date is within its cursor.
type End stream.Watermark

// Code implements wire.Value.
func (e *End) Code(c *wire.Codec) {
	c.Stamp()
	(*stream.Watermark)(e).Code(c)
}

// index lists a copy's parts.
type index []run

func (x *index) Code(c *wire.Codec) {
	c.Stamp()
	wire.Slice(c, (*[]run)(x), math.MaxInt, (*run).Code)
}

func shardFolder(shard topology.Shard) string { return fmt.Sprintf("%s%05d/", shardsFolder, shard) }

// NewGeneration names one for a snapshot, and writes nothing.
func (a *Archive) NewGeneration(shard topology.Shard, date stream.Date, cursor stream.Cursor) *Generation {
	folder := fmt.Sprintf("%s%s-%08x/", shardFolder(shard), date.Time().Format(generationDate), rand.Uint32())
	return &Generation{archive: a, Shard: shard, folder: folder, From: date, Copy: Copy{Cursor: cursor}, End: End{Cursor: cursor}}
}

// Generations lists a shard's from the oldest, without loading them.
func (a *Archive) Generations(ctx context.Context, shard topology.Shard) (all []*Generation, _ error) {
	found, err := a.bucket.List(ctx, shardFolder(shard), "")
	for _, o := range found {
		if from, ok := dateIn(o.Name); ok {
			all = append(all, &Generation{archive: a, Shard: shard, folder: shardFolder(shard) + o.Name, From: from})
		}
	}
	return all, err
}

// dateIn returns the From in the name of a generation's folder.
func dateIn(name string) (_ stream.Date, ok bool) {
	date, _, _ := strings.Cut(name, "-")
	from, err := time.Parse(generationDate, date)
	return stream.DateOf(from), err == nil && strings.HasSuffix(name, "/")
}

// Newest returns a shard's last finished generation that begins no later than a date, or nil.
func (a *Archive) Newest(ctx context.Context, shard topology.Shard, notAfter stream.Date) (*Generation, error) {
	all, err := a.Generations(ctx, shard)
	for i := len(all) - 1; i >= 0 && err == nil; i-- {
		if g := all[i]; g.From <= notAfter {
			if err = g.Load(ctx); err == nil && g.Finished {
				return g, nil
			}
		}
	}
	return nil, err
}

// Load finds out whether the generation is finished, and how far it goes.
func (g *Generation) Load(ctx context.Context) error {
	err := g.archive.load(ctx, g.folder+copyName, &g.Copy)
	if g.Finished = err == nil; errors.Is(err, bucket.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	} else if err = g.archive.load(ctx, g.folder+headName, &g.End); err != nil {
		return err
	}
	later, err := g.segments(ctx, fmt.Sprintf("%016x", g.End.Cursor.Count()))
	if err != nil || len(later) == 0 {
		return err
	}
	best := slices.MaxFunc(later, func(a, b segmentName) int { return cmp.Or(cmp.Compare(a.date, b.date), cmp.Compare(a.to, b.to)) })
	if best.date < g.End.Date {
		return nil
	}
	var last segment
	err = g.archive.load(ctx, g.folder+logFolder+best.String(), &last)
	g.End = last.End
	return err
}

// Check returns an error if a finished generation has gone from the bucket, or the archive's own record has.
func (g *Generation) Check(ctx context.Context) error {
	if _, err := Open(ctx, g.archive.bucket, g.archive.key); err != nil {
		return err
	}
	return g.archive.load(ctx, g.folder+copyName, new(Copy))
}

// Covers reports whether a generation that is loaded can be read as of a date.
func (g *Generation) Covers(date stream.Date) bool {
	return g.Finished && g.From <= date && date <= g.End.Date
}

// Delete removes the generation. One that is half removed is not finished.
func (g *Generation) Delete(ctx context.Context) error {
	if err := g.archive.bucket.Delete(ctx, g.folder+copyName); err != nil {
		return err
	}
	return bucket.DeleteAll(ctx, g.archive.bucket, g.folder)
}

// String returns the generation's folder.
func (g *Generation) String() string { return g.folder }
