package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// This file is the store's part in purging erased data, which package upkeep directs.

// TombstonePrefix begins the key in Members that notes a partition's erasure. A checkpoint that has one makes a purge due.
const TombstonePrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x00"

const tombstonesEnd = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x01"

// These files say that a purge is due: of a volume, now or once it has switched to its staged copy, and of the node's log.
const purgeFile, stagedPurgeFile, logPurgeFile = "purge-due", "purge-due-after-copy", "log-purge-due"

var errNoRoomToPurge = errors.New("the disk has too little room to write it again")

func isTombstone(r record) bool {
	return r.operation() == opPut && r.space() == Members && bytes.HasPrefix(r.key(), []byte(TombstonePrefix))
}

// OutboxPrefix begins the key in Members of a send, which goes on with seven bytes of a number that is at least its date times SendsPerMilli.
const OutboxPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x81"

// SendsPerMilli leaves that number within seven bytes.
const SendsPerMilli = 1 << 10

// notePurge takes each record as it is applied. A send stays for a while after it has run, so a purge
// may come too early for one whose receiver was erased. The deletion of any from before an erasure calls for another.
func (sh *Bank) notePurge(r record) {
	if isTombstone(r) {
		_, valueAt, end := r.layout()
		atMillis, _ := binary.Uvarint(r[valueAt:end])
		sh.tombstone, sh.erasedAtMillis = true, max(sh.erasedAtMillis, atMillis)
	} else if r.operation() == opDelete && r.space() == Members && bytes.HasPrefix(r.key(), []byte(OutboxPrefix)) {
		var number [8]byte
		copy(number[1:], r.key()[len(OutboxPrefix):])
		sentMillis := max(binary.BigEndian.Uint64(number[:])/SendsPerMilli, 1)
		sh.tombstone, sh.settledMillis = sh.tombstone || sentMillis <= sh.erasedAtMillis, min(cmp.Or(sh.settledMillis, sentMillis), sentMillis)
	}
}

// A storedErasure is the last of those that a bank was opened or filled with, and so never applied.
type storedErasure struct {
	known    bool
	atMillis uint64
}

// lastStoredErasure reads the tombstones once. If it cannot, any date is possible.
func (sh *Bank) lastStoredErasure() (atMillis uint64) {
	var tx Tx
	for slot := sh.bounds.First; slot < sh.bounds.End && !sh.stored.known; slot++ {
		sh.Begin(&tx, slot)
		tx.Scan(Members, []byte(TombstonePrefix), []byte(tombstonesEnd), func(_, value []byte) bool {
			atMillis, _ = binary.Uvarint(value)
			sh.stored.atMillis = max(sh.stored.atMillis, atMillis)
			return true
		})
		if tx.End() != nil {
			return math.MaxUint64
		}
	}
	sh.stored.known = true
	return sh.stored.atMillis
}

// incurDebts notes, ahead of a checkpoint's commit, the purges that one of its banks calls for. A purge reaches
// only the live bank, so the tombstones of a staged copy count from the switch to it.
func (f *frozenBank) incurDebts(tombstones bool) (err error) {
	sh, debt := f.shard, f.shard.debt
	if _, staged := sh.stagedDebt.Due(); f.live && !f.wasLive {
		tombstones = tombstones || staged
	} else if !f.live {
		debt = sh.stagedDebt
	}
	if sh.stored.known = sh.stored.known && f.wasLive && f.intake == nil; f.live && f.settled != 0 && !tombstones {
		tombstones = f.settled <= sh.lastStoredErasure()
	}
	if tombstones {
		err = debt.Incur()
	}
	// A node that gives up its replica will not hear of later erasures, so its log has to let go of the shard now.
	if gone := f.erases && f.live && f.wasLive && sh.saved.count > 0; err == nil && (tombstones || gone) {
		err = sh.store.logDebt.Incur()
	}
	return err
}

// PurgeAwaitsCheckpoint reports whether an erasure has been applied since the last Freeze.
func (sh *Bank) PurgeAwaitsCheckpoint() bool { return sh.tombstone }

// LogDebt says whether the node's log may have data that has been erased.
func (s *Store) LogDebt() *upkeep.Debt { return s.logDebt }

// PurgesDue counts the shards that may have erased data in their files, and the log and the bucket if they may.
func (s *Store) PurgesDue() (n int) {
	debts := []*upkeep.Debt{s.logDebt}
	for _, v := range s.opened() {
		debts = append(debts, v.debt)
		_, copied := v.inbox.Held() // which no purge reaches, as it is soon cleared
		if erasures, due := v.debt.Due(); !due && (copied && erasures > 0 || v.replaced.remain(v.index())) {
			n++
		}
	}
	for _, d := range debts {
		if _, due := d.Due(); due {
			n++
		}
	}
	if s.tier != nil && (s.tier.PurgeDue() || len(s.tier.Spared()) > 0) {
		n++
	}
	return n
}

// replacedTables are those that a merge of all has left. Pebble deletes them once their readers have finished.
type replacedTables struct {
	mu    sync.Mutex
	names []string
}

func (r *replacedTables) set(names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.names = names
}

func (r *replacedTables) remain(index lsm.Base) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.names) == 0 {
		return false
	} else if unused, err := index.Unused(); err == nil {
		r.names = slices.DeleteFunc(r.names, func(name string) bool { return !slices.Contains(unused, name) })
	}
	return len(r.names) > 0
}

func (v keptVolume) Debt() *upkeep.Debt { return v.debt }

func (v keptVolume) BeginPurge() (erasures uint64, files []history.Extent) {
	v.writing.Lock()
	defer v.writing.Unlock()
	erasures, _ = v.debt.Due()
	v.history.ForgetDictionary()
	v.saved.banks[v.saved.live].tail = 0
	return erasures, v.saved.banks[v.saved.live].files
}

func (v keptVolume) Purged(took time.Duration) {
	if v.store.tier != nil {
		v.store.tier.NotePurge()
	}
	v.store.logger.Info("erased data has left a shard's files", "first_slot", v.bounds.First, "took", took.Round(time.Millisecond).String())
}

func (v keptVolume) LargestOutcomeFile() (bytes int64) {
	for _, f := range v.banks[v.liveBank.Load()].outcomes.Load().Files() {
		bytes = max(bytes, f.Bytes)
	}
	return bytes
}

func (v keptVolume) RedactOutcomes(ctx context.Context) error {
	sh := v.banks[v.liveBank.Load()]
	r := once.Redaction{Hold: sh.holdOutcomes, Change: sh.changeOutcomes, Pacer: v.store.pace.Upkeep, PrefixBytes: slotKeyBytes, All: v.store.linked}
	return sh.note(r.Run(ctx))
}

// changeOutcomes commits an update of them, between checkpoints.
func (sh *Bank) changeOutcomes(edit func(*once.Update) error) error {
	sh.writing.Lock()
	defer sh.writing.Unlock()
	u := sh.outcomes.Load().Update(false, sh.date.Load(), sh.store.pace)
	defer u.Close()
	err := sh.commit(nil, func(_ lsm.Batch, next *stamp) (err error) {
		if err = edit(u); err == nil {
			next.banks[sh.bank].outcomes, err = u.Sync()
		}
		return err
	})
	if err == nil {
		sh.outcomes.Swap(u.Commit()).Release()
	}
	return err
}

// PurgeSetAside repeats the shard's erasures in each folder that has some of its old data. One that cannot be
// read is left to the operator, as it may have the only copy of other users' writes.
func (v keptVolume) PurgeSetAside(ctx context.Context, roomBytes func() int64) (done bool, err error) {
	s, own := v.store, volumeName(v.bounds.First)
	if s.replayErasures == nil {
		return true, nil
	}
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		dir := s.fs.PathJoin(s.dir, name)
		var failure error
		switch given := strings.HasPrefix(name, givenUpPrefix+own) && !strings.HasSuffix(name, unfinishedSuffix); {
		case given:
			failure = v.purgeFolder(ctx, s.fs.PathJoin(dir, own), roomBytes)
			if there, _ := exists(s.fs, s.fs.PathJoin(dir, own+asSavedSuffix)); there {
				failure = errors.Join(failure, fmt.Errorf("%w: %s", ErrDamaged, own+asSavedSuffix))
			}
		case strings.HasPrefix(name, own+keptSuffix):
			failure = v.purgeFolder(ctx, dir, roomBytes)
		case name == own+asideSuffix || name == legacyFolder:
			failure = ErrDamaged
		}
		if errors.Is(failure, errNoRoomToPurge) {
			return false, nil
		} else if failure != nil && ctx.Err() == nil {
			s.logger.Error("erased data may remain in a folder that was set aside, until that is deleted", "folder", dir, "error", failure)
		}
	}
	return true, cmp.Or(err, ctx.Err())
}

func (v keptVolume) purgeFolder(ctx context.Context, dir string, roomBytes func() int64) (err error) {
	o := Options{FS: v.store.fs, MemoryBytes: givenUpMemoryBytes, Logger: v.store.logger, Now: v.store.now}
	o.Fatal = v.store.fatal
	o.setDefaults()
	s := newStore(dir, o, o.MemoryBytes)
	s.pace, s.keeper.Pace, s.linked = v.store.pace, v.store.pace, true
	s.engine = s.newEngine(o.MemoryBytes/4, o.Fatal)
	defer s.engine.Close()
	aside, err := s.openSetAside(v.bounds)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, aside.close()) }()
	// Its files may be links to the shard's own, so nothing may be appended to them.
	data, kept := aside.banks[aside.saved.live], keptVolume{aside}
	kept.BeginPurge()
	err = data.changeOutcomes(func(u *once.Update) error {
		u.Seal(func(history.Number) bool { return true })
		return nil
	})
	if err == nil {
		err = v.store.replayErasures(v.banks[v.liveBank.Load()], data, v.bounds)
	}
	if err == nil && aside.unsaved.Load() {
		data.spare.Erase() // a copy that was on its way in
		err = data.Freeze(aside.saved.meta).Write()
	}
	erasures, left := kept.BeginPurge()
	if _, due := aside.debt.Due(); err != nil || !due {
		return err
	}
	if done, err := s.keeper.Rewrite(ctx, kept, &left, roomBytes); err != nil || !done {
		return cmp.Or(err, errNoRoomToPurge)
	}
	aside.debt.Pay(erasures)
	return aside.debt.Save()
}

// openSetAside opens the store's own folder as a volume, and leaves it be if it is damaged.
func (s *Store) openSetAside(slots topology.SlotRange) (*volume, error) {
	v := s.newVolume(slots, s.dir)
	err := v.openBase()
	for _, sh := range v.banks {
		err = cmp.Or(err, sh.resume(&v.saved.banks[sh.bank]), sh.Damage())
	}
	if err == nil && v.saved.count == 0 {
		err = errStampGone
	} else if err == nil {
		err = v.history.RemoveStrays() // which a crash in an earlier purge may have left
	}
	if err != nil {
		return nil, errors.Join(err, v.close())
	}
	return v, nil
}
