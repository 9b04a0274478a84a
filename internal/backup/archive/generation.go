package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

const (
	shardsFolder   = "shards/"
	receiptsFolder = "receipts/"
	partsFolder    = "parts/"
	logFolder      = "log/"
	erasedFolder   = "erased/"
	indexName      = "index"
	copyName       = "copy"
	headName       = "head"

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

	Copy Copy
	// End is how far it can be read.
	End End
	findings

	// presumed says that it counts as finished without a receipt.
	presumed bool
	// extents, unless nil, keeps those of the segments that Load had to read.
	extents map[segmentName]extent
	// member is set while it is written through a journal. That files its entries with a copy that has the journal's name.
	member  *member
	journal string
}

// A Copy describes a generation's.
type Copy struct {
	Cursor stream.Cursor
	// Bytes is its size in the bucket.
	Bytes int64
	// Erasures says whether it has a list of those. In format 6 it is zero, for unknown.
	Erasures uint8
	// Began is a format that the cluster had reached before the snapshot. It is zero if the copy also ended in format 6.
	Began wire.Version
}

const noErasures, someErasures = 1, 2

// Code implements wire.Value.
func (x *Copy) Code(c *wire.Codec) {
	c.Stamp()
	x.Cursor.Code(c)
	if wire.Int(c, &x.Bytes); c.Since(receiptsFormat) {
		wire.Int(c, &x.Erasures)
		wire.Int(c, &x.Began)
	}
}

// An End is how far a log goes: every write that was confirmed before its date is within its cursor.
type End struct {
	Date   stream.Date
	Cursor stream.Cursor
	// Moves has every close and opening within the cursor, and perhaps later ones.
	Moves Moves
}

// Code implements wire.Value.
func (e *End) Code(c *wire.Codec) {
	c.Stamp()
	e.codeFields(c)
}

func (e *End) codeFields(c *wire.Codec) {
	w := stream.Watermark{Date: e.Date, Cursor: e.Cursor}
	if w.Code(c); c.Decoding() {
		*e = End{Date: w.Date, Cursor: w.Cursor}
	}
	if c.Since(split.Since) {
		c.String((*string)(&e.Moves))
	}
}

func (e *End) before(other *End) bool {
	return cmp.Or(cmp.Compare(e.Date, other.Date), cmp.Compare(e.Cursor.Count(), other.Cursor.Count())) < 0
}

// merge makes the end go as far as another too.
func (e *End) merge(other *End) {
	e.Date, e.Moves = max(e.Date, other.Date), e.Moves.With(other.Moves.list())
	for id, point := range other.Cursor {
		if point.Position > e.Cursor[id].Position {
			e.Cursor[id] = point
		}
	}
}

// A head is the end of a log, and any journal that its writer goes on in.
type head struct {
	End
	Journal string
}

func (h *head) Code(c *wire.Codec) {
	if h.End.Code(c); c.Since(journalFormat) {
		c.String(&h.Journal)
	}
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

// receiptsOf returns the folder that has the receipts of a shard's or a generation's. It lies apart, so as to outlast that one.
func receiptsOf(folder string) string {
	return receiptsFolder + strings.TrimPrefix(folder, shardsFolder)
}

func (g *Generation) receipts() string { return receiptsOf(g.folder) }

// Generations lists a shard's from the oldest, without loading them.
func (a *Archive) Generations(ctx context.Context, shard topology.Shard) (all []*Generation, _ error) {
	named, err := a.names(ctx, receiptsOf(shardFolder(shard)))
	if err != nil {
		return nil, err
	}
	found, err := a.names(ctx, shardFolder(shard))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(append(named, found...)))) {
		if from, ok := dateIn(name); ok {
			all = append(all, &Generation{archive: a, Shard: shard, folder: shardFolder(shard) + name, From: from})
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
// It is for a writer, which goes on from the End that the head claims, and leaves the rest to a Checker.
func (a *Archive) Newest(ctx context.Context, shard topology.Shard, notAfter stream.Date) (*Generation, error) {
	all, err := a.Generations(ctx, shard)
	for i := len(all) - 1; i >= 0 && err == nil; i-- {
		if g := all[i]; g.From <= notAfter {
			if err = g.skim(ctx); err == nil && g.Finished {
				return g, nil
			}
		}
	}
	return nil, err
}

// Covers reports whether a generation that is loaded can be read as of a date.
func (g *Generation) Covers(date stream.Date) bool {
	return slices.ContainsFunc(g.spans(), func(s Span) bool { return s.From <= date && date <= s.To })
}

// StoreReceipt records that a finished generation has reached its End. No other writer replaces that, as one may the head.
func (g *Generation) StoreReceipt(ctx context.Context) (err error) {
	if g.archive.version() >= receiptsFormat {
		_, err = g.archive.save(ctx, fmt.Sprintf("%s%016x-%016x", g.receipts(), int64(g.End.Date), g.End.Cursor.Count()), &g.End)
	}
	return err
}

// Delete removes the generation. One that is half removed is whole, or else not finished.
func (g *Generation) Delete(ctx context.Context) error {
	if err := bucket.DeleteAll(ctx, g.archive.bucket, g.receipts()); err != nil {
		return err
	} else if err := g.archive.bucket.Delete(ctx, g.folder+copyName); err != nil {
		return err
	}
	return bucket.DeleteAll(ctx, g.archive.bucket, g.folder)
}

// String returns the generation's folder.
func (g *Generation) String() string { return g.folder }
