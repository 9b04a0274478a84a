package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/filecopy"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/offload"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// A volume is one shard's folder, with the base and the history files of both its banks.
// Shards share nothing on disk, so damage stays in one, and each merges by its own needs.
//
// A commit appends to the files and syncs them, and then writes the base once: data, pointers,
// and a stamp that says how far each file goes. Until that write the appended bytes count for
// nothing, so a crash leaves both tiers as of one commit. A file is deleted only after the
// commit that stops naming it.
type volume struct {
	store   *Store
	bounds  topology.SlotRange
	dir     string
	history *history.Folder
	inbox   *filecopy.Inbox
	banks   [2]*Bank
	lost    bool
	found   bool // the loop's own

	// onDisk is nil until there is a first commit. A node opens every shard, and holds few.
	onDisk atomic.Pointer[lsm.Base]

	liveBank atomic.Int32  // that of the last commit, for those who cannot wait for the lock
	commits  atomic.Uint64 // since it was opened, counted before any slot is told
	date     atomic.Int64  // see ForgetOutcomes
	freezing atomic.Bool   // a checkpoint is outstanding
	takingIn atomic.Bool   // and is writing part of a copy by files
	unsaved  atomic.Bool   // something was applied since the last Freeze
	behind   atomic.Uint64 // see SetBehind
	schedule upkeep.Schedule
	holding  offload.Holding
	debt     *upkeep.Debt
	// stagedDebt is never paid, as tombstones stay for good, and so every later copy has some too.
	stagedDebt *upkeep.Debt
	replaced   replacedTables

	writing sync.Mutex // held for a commit, and for what follows
	saved   stamp
	stamped int // the bank that has it, which before format 5 need not be the live one
	moving  *mover
}

// A stamp is what every commit stores. It is never changed in place.
type stamp struct {
	end   topology.Slot // which catches a change of layout
	count uint64        // of commits, this one included
	live  int
	banks [2]bankStamp
	meta  []byte
	scrub upkeep.Cursor
}

type bankStamp struct {
	files    []history.Extent
	outcomes []once.File
	tail     history.Number // the file that checkpoints append to, if any
	// deletes counts those of History keys since the files' garbage was last looked for.
	deletes int64
	// forfeit: see Shard.Forfeit.
	forfeit bool
	// mingled says that it may have keys in tables that both banks share, as they did before format 5.
	mingled bool
	damage  savedDamage
}

func (s *stamp) Code(c *wire.Codec) {
	c.Stamp()
	wire.Int(c, &s.end)
	wire.Int(c, &s.count)
	wire.Int(c, &s.live)
	c.Require(s.live == 0 || s.live == 1)
	for i := range s.banks {
		b := &s.banks[i]
		wire.Slice(c, &b.files, math.MaxInt32, (*history.Extent).Code)
		wire.Slice(c, &b.outcomes, math.MaxInt32, (*once.File).Code)
		wire.Int(c, &b.tail)
		wire.Int(c, &b.deletes)
		c.Bool(&b.forfeit)
		c.Bool(&b.mingled)
		if c.Since(5) {
			b.damage.Code(c)
		}
	}
	c.Bytes(&s.meta)
	s.scrub.Code(c)
}

// record notes files that are new or have grown.
func (b *bankStamp) record(files []*history.File) {
	for _, f := range files {
		b.forget(f.Number)
		b.files = append(b.files, f.Extent)
	}
}

func (b *bankStamp) bytes() (sum int64) {
	for _, e := range b.files {
		sum += e.Bytes
	}
	return sum
}

func (b *bankStamp) has(n history.Number) bool {
	return slices.ContainsFunc(b.files, func(e history.Extent) bool { return e.Number == n }) ||
		slices.ContainsFunc(b.outcomes, func(f once.File) bool { return f.Number == n })
}

func (b *bankStamp) forget(n history.Number) {
	b.files = slices.DeleteFunc(slices.Clone(b.files), func(e history.Extent) bool { return e.Number == n })
}

func volumeName(first topology.Slot) string { return fmt.Sprintf("%05d", first) }

func (s *Store) volumeDir(slots topology.SlotRange) string {
	return s.fs.PathJoin(s.dir, volumeName(slots.First))
}

func (s *Store) newVolume(slots topology.SlotRange, dir string) *volume {
	v := &volume{store: s, bounds: slots, dir: dir, inbox: filecopy.NewInbox(s.fs, dir), saved: stamp{end: slots.End}}
	v.history, v.debt = history.NewFolder(s.fs, dir), upkeep.OpenDebt(s.fs, s.fs.PathJoin(dir, purgeFile))
	if s.salts != nil {
		v.history.Salts = s.salts
	}
	v.stagedDebt = upkeep.OpenDebt(s.fs, s.fs.PathJoin(dir, stagedPurgeFile))
	if s.tier != nil {
		v.history.SetRemoteOpener(s.tier.Open)
	}
	for i := range v.banks {
		v.banks[i] = &Bank{store: s, bounds: slots, volume: v, bank: i}
		v.banks[i].initSlots()
		v.banks[i].files.Store(new(history.Set).With(nil))
		v.banks[i].outcomes.Store(once.Empty(v.history))
	}
	v.banks[0].spare, v.banks[1].spare = v.banks[1], v.banks[0]
	return v
}

// openVolume sets aside a folder whose last stamp cannot be read.
func (s *Store) openVolume(slots topology.SlotRange) (*volume, error) {
	v := s.newVolume(slots, s.volumeDir(slots))
	err := v.openBase()
	if errors.Is(err, ErrDamaged) { // a read may fail just once
		err = v.openBase()
	}
	if errors.Is(err, ErrDamaged) {
		err = v.setAside(err)
	}
	if err == nil {
		v.lost, err = exists(s.fs, v.dir+asideSuffix)
	}
	for _, sh := range v.banks {
		err = cmp.Or(err, sh.resume(&v.saved.banks[sh.bank]))
	}
	if err == nil && v.onDisk.Load() != nil {
		err = errors.Join(v.history.RemoveStrays(), v.inbox.Open())
	}
	if err != nil {
		return nil, errors.Join(err, v.close())
	}
	return v, nil
}

func exists(fs vfs.FS, path string) (bool, error) {
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// openBase opens it, if there is one, and reads its stamp.
func (v *volume) openBase() error {
	s := v.store
	if there, err := exists(s.fs, v.dir); !there {
		return err
	}
	if marked, err := exists(s.fs, s.fs.PathJoin(v.dir, unwritableFile)); marked || err != nil {
		return cmp.Or(err, fmt.Errorf("%w: it kept a checkpoint from being written", ErrDamaged))
	}
	witnessed, err := v.witnessed()
	if err != nil {
		return err
	}
	var last stamp
	var stamped int
	b, err := s.engine.Open(v.dir, func(b lsm.Base) (err error) {
		if last, stamped, err = readStamp(b); err == nil && last.count < witnessed {
			err = errStampGone
		} else if err == nil && last.count > 0 && last.end != v.bounds.End {
			err = errors.New("it was written with another number of slots")
		}
		return err
	})
	if err != nil {
		return err
	}
	if v.onDisk.Store(&b); last.count > 0 {
		v.setSaved(last, stamped)
		v.schedule.NoteCheckpoint(s.now())
	}
	return nil
}

var errStampGone = fmt.Errorf("%w: its last checkpoint is gone", ErrDamaged)

// readStamp returns zero if there has been no commit. Only one bank has a stamp, so damage in
// the other is no obstacle.
func readStamp(b lsm.Base) (last stamp, bank int, err error) {
	for bank = range 2 {
		var stored []byte
		unread := b.Get(lsm.StampKey(bank), func(value []byte) { stored = bytes.Clone(value) })
		if unread != nil && !errors.Is(unread, ErrDamaged) {
			return last, bank, unread
		} else if err = cmp.Or(err, unread); len(stored) == 0 {
			continue
		}
		if err = wire.Decode(stored, &last); err != nil && !errors.As(err, new(*wire.VersionError)) {
			err = errStampGone
		}
		break
	}
	return last, bank, err
}

// resume makes a new bank the one that a stamp describes.
func (sh *Bank) resume(saved *bankStamp) error {
	sh.blank, sh.beganEmpty = sh.saved.count == 0, sh.saved.count == 0
	// A crash or an old disk may have cut off entries that another replica has copied. A file that grew
	// again could reach the same extent with others.
	saved.tail = 0
	if saved.forfeit {
		sh.Forfeit()
	}
	files, flaws, err := sh.history.Open(saved.files)
	if err != nil {
		return err
	}
	sh.files.Swap(files).Release()
	for _, flaw := range flaws {
		sh.flaws.Add(flaw)
	}
	sh.remember(saved.damage)
	return sh.openOutcomes(saved.outcomes)
}

// noBase is what a volume has before its first commit.
var noBase lsm.Base = lsm.NewTree()

func (v *volume) index() lsm.Base {
	if b := v.onDisk.Load(); b != nil {
		return *b
	}
	return noBase
}

func (v *volume) create() error {
	s := v.store
	if err := errors.Join(s.fs.MkdirAll(v.dir, folderMode), history.SyncDir(s.fs, s.dir)); err != nil {
		return err
	}
	b, err := s.engine.Open(v.dir, func(b lsm.Base) error {
		last, _, err := readStamp(b)
		if last.count > 0 {
			err = fmt.Errorf("store: %s has data that was not there when the node started", v.dir)
		}
		return err
	})
	if err == nil {
		v.onDisk.Store(&b)
	}
	return err
}

// commit writes what fill puts in the batch, and the stamp as fill leaves it. The caller holds
// the lock, and after telling the slots, calls dropFiles.
func (v *volume) commit(erase *lsm.Erasure, fill func(b lsm.Batch, next *stamp) error) error {
	if v.onDisk.Load() == nil {
		if err := v.create(); err != nil {
			return err
		}
	}
	next := v.saved
	next.count++
	err := v.index().Write(erase, func(b lsm.Batch) error {
		if err := fill(b, &next); err != nil {
			return err
		}
		next.scrub = next.scrub.Within(next.banks[next.live].has)
		for i, sh := range v.banks {
			next.banks[i].damage = sh.damageToSave(next.banks[i].damage)
		}
		if old := lsm.StampKey(v.stamped); v.saved.count > 0 && v.stamped != next.live && (erase == nil || !erase.Has(old)) {
			if err := b.Set(old, nil); err != nil {
				return err
			}
		}
		return b.Set(lsm.StampKey(next.live), wire.Append(nil, &next))
	})
	if errors.Is(err, lsm.ErrUncut) {
		return errors.Join(err, v.markUnwritable())
	} else if err != nil {
		return err
	}
	v.setSaved(next, next.live)
	v.commits.Add(1)
	if err := v.witness(); err != nil { // which may lag, and the commit stands
		v.store.logger.Warn("cannot count a checkpoint in its shard's witness", "error", err)
	}
	return nil
}

func (v *volume) setSaved(s stamp, inBank int) {
	v.saved, v.stamped = s, inBank
	v.liveBank.Store(int32(s.live))
}

// dropFiles deletes those that the last stamp does not name.
func (v *volume) dropFiles() {
	for _, sh := range v.banks {
		if old, kept := sh.files.Load(), v.saved.banks[sh.bank].files; len(old.Files()) != len(kept) {
			sh.files.Store(old.Only(kept))
			old.Release()
		}
	}
}

func (v *volume) close() error {
	v.inbox.Close()
	v.replaced.set(nil)
	for _, sh := range v.banks {
		sh.files.Swap(new(history.Set).With(nil)).Release()
		sh.outcomes.Swap(once.Empty(v.history)).Release()
	}
	return v.index().Close()
}
