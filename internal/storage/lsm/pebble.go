package lsm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/latency"
	"github.com/homestead-db/homestead/internal/storage/pace"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
)

const (
	// MergeDepth or so of a shard's checkpoints pile up before they are merged, which spares
	// rewrites. Each replica draws its own number, or all would merge in the same minute.
	MergeDepth = 32
	// With lateLayers more, background work no longer rests, so that merges always keep up.
	lateLayers = 24

	// TableBytes is the size of a merged table. Its filter is read whole, and so must be small.
	TableBytes = 8 << 20
	// BlockBytes are read for one key.
	BlockBytes     = 4 << 10
	firstLevelSize = 64 << 20

	// TableSuffix ends the name of a table's file.
	TableSuffix = ".sst"

	// The writer of the newer, columnar format wakes a goroutine for each block.
	checkpointFormat = sstable.TableFormatPebblev4
	// mergedFormat is what Pebble itself writes.
	mergedFormat = sstable.TableFormatPebblev7
)

// Config is what a PebbleEngine needs of its store.
type Config struct {
	FS              vfs.FS
	Pace            *pace.Pacer
	Gauge           *latency.Gauge // may be nil
	Logger          *slog.Logger
	BlockCacheBytes int64
	// Fatal is told of a failure in the background, and must not return.
	Fatal func(error)
	// Damaged is told of damage that a merge has met in a folder. Pebble may hold its lock.
	Damaged func(dir string, err error)
	// OftenAbsent picks the keys that are written once, and mostly looked for in vain.
	OftenAbsent func(key []byte) bool
}

// A PebbleEngine has what the shards' Pebbles share.
type PebbleEngine struct {
	Config
	blocks *pebble.Cache
	tables *pebble.FileCache
}

// NewPebbleEngine returns one that has no base open.
func NewPebbleEngine(c Config) *PebbleEngine {
	tables := openfiles.Tables()
	return &PebbleEngine{
		Config: c,
		blocks: pebble.NewCache(c.BlockCacheBytes), tables: pebble.NewFileCache(min(runtime.GOMAXPROCS(0), tables), tables),
	}
}

// Close implements Engine.
func (e *PebbleEngine) Close() {
	e.blocks.Unref()
	e.tables.Unref()
}

// Options returns those for a Pebble in a folder.
func (e *PebbleEngine) Options(dir string) *pebble.Options {
	options := &pebble.Options{
		FS:                 e.tableFS(nil),
		Logger:             pebbleLogger{e.Logger, e.Fatal},
		FormatMajorVersion: pebble.FormatValueSeparation,
		Merger:             patchMerger,
		Cache:              e.blocks,
		FileCache:          e.tables,

		// A table that is short costs only the reads that need it.
		DisableConsistencyCheck: true,

		// Everything arrives by ingestion, so the log and memtable stay empty.
		DisableWAL:   true,
		MemTableSize: 64 << 10,

		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         firstLevelSize,

		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if err = MarkDamage(err); errors.Is(err, history.ErrDamaged) {
					e.Damaged(dir, err)
					time.Sleep(30 * time.Millisecond) // a merge leaves the table be for a while, but the gathering of statistics would spin
				} else {
					e.Fatal(err)
				}
			},
			// The read or the compaction that met the damage reports it.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	options.Levels[0] = pebble.LevelOptions{ // which deeper levels inherit
		BlockSize:      BlockBytes,
		IndexBlockSize: 8 * BlockBytes,
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = TableBytes
	}
	options.Experimental.LevelMultiplier = 6
	// The kernel's own readahead can be megabytes, which the log's syncs would queue behind. Merges read through mergedFiles.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	// Without a log, an ingestion that is queued behind a memtable is not durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Reads never start a compaction: the hot ones do not reach Pebble.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.SpanPolicyFunc = endTablesWithBanks
	// Pebble would delete a table that a drop covers, though a level in between has patches of its values.
	if err := options.Parse("[Options]\ndisable_delete_only_compactions=true", nil); err != nil {
		panic(err)
	}
	// Values are not moved to blob files: Pebble panics, at every start, on rewriting a damaged one.
	return options
}

// Open first only reads. Pebble may take damage in its manifest for the end of that, and
// would delete all later tables.
func (e *PebbleEngine) Open(dir string, vet func(Base) error) (Base, error) {
	names, err := e.FS.List(dir)
	if err != nil {
		return nil, err
	}
	known, hasTables := knownTables{}, slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, TableSuffix) })
	if hasTables {
		p, err := e.openWith(dir, known, true)
		if err != nil {
			return nil, err
		}
		if err = known.learn(p.db); err == nil {
			err = vet(p)
		}
		if err = errors.Join(err, p.Close()); err == nil {
			err = known.inherit(e.FS, dir, names)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := skipNumbers(e.FS, dir, names); err != nil {
		return nil, err
	}
	p, err := e.openWith(dir, known, false)
	if err == nil && !hasTables {
		if err = vet(p); err != nil {
			err = errors.Join(err, p.Close())
		}
	}
	return p, err
}

func (e *PebbleEngine) openWith(dir string, known knownTables, readOnly bool) (_ *Pebble, err error) {
	p := &Pebble{engine: e, dir: dir, known: known, depth: MergeDepth*3/4 + rand.Int32N(MergeDepth/2)}
	options := e.Options(dir)
	fs := e.tableFS(known)
	fs.urgency = p.Urgency
	options.FS, fs.options, options.ReadOnly, options.DisableTableStats = fs, options, readOnly, readOnly
	options.L0CompactionThreshold = 2 * int(p.depth) // Pebble counts each layer twice
	options.CompactionConcurrencyRange = p.compactionRange
	options.Experimental.CompactionScheduler = newGranter()
	options.EnsureDefaults()
	if p.db, err = pebble.Open(dir, options); err != nil {
		return nil, MarkDamage(err)
	}
	p.table, p.reading = options.MakeWriterOptions(0, checkpointFormat), options.MakeReaderOptions()
	p.opened.Store(true)
	return p, nil
}

type pebbleLogger struct {
	Log   *slog.Logger
	fatal func(error)
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.Log.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.Log.Error("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) { l.fatal(fmt.Errorf(format, args...)) }

// MarkDamage makes Pebble's reports of corrupt, missing and truncated files match history.ErrDamaged.
func MarkDamage(err error) error {
	if !pebble.IsCorruptionError(err) && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, pebble.ErrDBNotPristine) &&
		!errors.Is(err, pebble.ErrDBDoesNotExist) {
		return err
	}
	said, _, _ := strings.Cut(err.Error(), "\n") // the rest is for Pebble's own use
	damage := &Damage{fmt.Errorf("%w: %s", history.ErrDamaged, said), EitherBank, ""}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil && len(info.Bounds.Start) > 0 {
		damage.Bank, damage.Path = bankBetween(info.Bounds.Start, info.Bounds.End.Key), info.Path
	}
	return damage
}

// A Pebble writes each batch as a table, which Pebble then ingests.
type Pebble struct {
	engine  *PebbleEngine
	db      *pebble.DB
	dir     string
	known   knownTables
	table   sstable.WriterOptions
	reading sstable.ReaderOptions
	depth   int32
	// plainTables are yet to be written without compression. Only Write uses it, of which there is one at a time.
	plainTables int
	opened      atomic.Bool
	awaited     atomic.Bool // by a caller of Compact
	layers      atomic.Int32
	probes      atomic.Int64 // of those layers, since they were last merged
}

// DB returns Pebble itself.
func (p *Pebble) DB() *pebble.DB { return p.db }

// compactionRange allows no compaction while Pebble opens. It would start one and then
// wait for it, which can take minutes. It asks again at the first checkpoint.
func (p *Pebble) compactionRange() (lower, upper int) {
	if !p.opened.Load() {
		return -1, -1 // Pebble divides by the upper bound
	}
	return 1, 1
}

// Get stops at a hot key's newest version, of which it may have one in every layer.
func (p *Pebble) Get(key []byte, found func(value []byte)) error {
	if p.probes.Add(int64(p.layers.Load())); p.engine.OftenAbsent(key) {
		return p.seek(key, found)
	}
	return p.getNewest(key, found)
}

func (p *Pebble) getNewest(key []byte, found func(value []byte)) error {
	value, closer, err := p.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return MarkDamage(err)
	}
	found(value)
	return MarkDamage(closer.Close())
}

// seek is for keys that are written once, and often absent. Pebble's Get passes over the filters
// of the last level, and so would read a block for nearly each of those.
func (p *Pebble) seek(key []byte, found func(value []byte)) error {
	it, err := p.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return MarkDamage(err)
	}
	if it.SeekPrefixGE(key) {
		if value, err := it.ValueAndErr(); err == nil { // or else Close reports it
			found(value)
		}
	}
	return MarkDamage(it.Close())
}

// Size counts a table where it starts. Pebble's own estimate opens tables.
func (p *Pebble) Size(within Span) (size int64, err error) {
	levels, err := p.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if within.Has(table.Smallest.UserKey) {
			size += int64(table.Size)
		}
	}
	return size, err
}

// Urgency implements Base.
func (p *Pebble) Urgency() float64 {
	late := float64(p.layers.Load()-p.depth) / lateLayers
	if p.awaited.Load() {
		return max(late, 0.5)
	}
	return late
}

// Backlog also brings urgency up to date.
func (p *Pebble) Backlog() upkeep.Tables {
	m := p.db.Metrics()
	if p.layers.Swap(m.Levels[0].Sublevels) > m.Levels[0].Sublevels {
		p.probes.Store(0)
	}
	garbage := m.Table.Garbage
	layered := m.Levels[0].TablesSize
	deleted := garbage.PointDeletionsBytesEstimate + garbage.RangeDeletionsBytesEstimate
	return upkeep.Tables{UnmergedBytes: layered + firstLevelSize, DeletedBytes: int64(deleted), LayeredBytes: layered, Probes: p.probes.Load()}
}

// Compact implements Base.
func (p *Pebble) Compact(ctx context.Context, within Span) error {
	p.awaited.Store(true)
	defer p.awaited.Store(false)
	defer p.probes.Store(0)
	return MarkDamage(p.db.Compact(ctx, within.Start, within.End, true))
}

// Link implements Base.
func (p *Pebble) Link(dir string) error { return p.db.Checkpoint(dir) }

// Close implements Base.
func (p *Pebble) Close() error { return p.db.Close() }

// Pin uses an iterator rather than a Pebble snapshot, because an erasure also
// removes data from snapshots.
func (p *Pebble) Pin() (Pinned, error) {
	it, err := p.db.NewIter(nil)
	if err != nil {
		return nil, MarkDamage(err)
	}
	return pinnedIterator{it}, nil
}

type pinnedIterator struct{ origin *pebble.Iterator }

func (p pinnedIterator) Iterate(within Span) (Iterator, error) {
	it, err := p.origin.Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{LowerBound: within.Start, UpperBound: within.End}})
	if err != nil {
		return nil, MarkDamage(err)
	}
	return pebbleIterator{it}, nil
}

func (p pinnedIterator) Close() error { return MarkDamage(p.origin.Close()) }

type pebbleIterator struct{ *pebble.Iterator }

func (it pebbleIterator) ValueAndErr() ([]byte, error) {
	value, err := it.Iterator.ValueAndErr()
	return value, MarkDamage(err)
}

func (it pebbleIterator) Hidden() int {
	stats := it.Stats()
	return max(0, stats.ForwardStepCount[pebble.InternalIterCall]-stats.ForwardStepCount[pebble.InterfaceCall])
}

func (it pebbleIterator) Close() error { return MarkDamage(it.Iterator.Close()) }

// ManifestMarker begins the name of the file that says which manifest counts.
const ManifestMarker = "marker.manifest"

// UnlessDamage returns nil for an error that reports damage.
func UnlessDamage(err error) error {
	if errors.Is(MarkDamage(err), history.ErrDamaged) {
		return nil
	}
	return err
}

// Peek opens a Pebble, only to read it, that another process may be running on.
func Peek(fs vfs.FS, dir string) (*pebble.DB, error) {
	quiet := pebbleLogger{slog.New(slog.DiscardHandler), func(error) {}}
	return pebble.Open(dir, &pebble.Options{
		FS: unlockedFS{&tableFS{FS: fs}}, ReadOnly: true, Logger: quiet, DisableTableStats: true, DisableConsistencyCheck: true,
	})
}

type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
