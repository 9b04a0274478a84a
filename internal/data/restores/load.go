// Package restores is what runs at a home for a restore: the steps of HS.LOAD, and a partition's fence. It also
// picks what those steps take of a backup.
package restores

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/feeds"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// HS.LOAD key nonce erased-at step data [deadline]
//
// is how a restore writes a partition. It takes the records as another cluster stored them, so it need know
// no type of value. A value's members get a new id, from the nonce, since an id that has been dropped must never return.
// It fails if the partition has been erased later than the backup knows, or if the deadline, in Unix milliseconds, has passed.
// Only a whole restore gives a deadline, and its steps run only behind the cluster's fence.
// Any other step that changes keys must follow LoadExpect or have the partition's fence, which v0.7.0's command knows nothing of.

// The steps of HS.LOAD.
const (
	// LoadPut stores some effects, which are puts of the partition.
	LoadPut = "put"
	// LoadAdd is LoadPut, but fails if one of the keys exists.
	LoadAdd = "add"
	// LoadClear deletes the keys that match a pattern, or many of them, and replies 1 if any are left.
	LoadClear = "clear"
	// LoadVacant fails if a key matches a pattern.
	LoadVacant = "vacant"
	// LoadFence keeps clients from the partition while the keys that match a pattern are restored. A whole restore gives none.
	LoadFence = "fence"
	// LoadUnfence lets them back.
	LoadUnfence = "unfence"
	// LoadExpect fails unless the fence is the nonce's. With zero there must be none, and a LoadClear after it must leave no key.
	LoadExpect = "expect"
	// LoadInherit is LoadFence, but fails unless there is a fence with the same data. Without any, that may be of a whole restore which has been given up.
	LoadInherit = "inherit"
	// LoadCounter fails if the partition has made or run a send since a Load had its Counter.
	LoadCounter = "counter"
)

// The codes of its errors.
const (
	LoadSendsCode = "SENDS"
	// LoadTooLarge begins each that says that a write does too much.
	LoadTooLarge = "transaction exceeds the limit"
)

// LoadedBytes of effects, or LoadedWrites puts, fit in one program beside a LoadClear.
const (
	LoadedBytes  = 6 << 20
	LoadedWrites = 10_000
)

// LoadedPieceBytes are few enough to be run and shipped like any other write, over any link.
const LoadedPieceBytes = 96 << 10

const (
	errLoadErased    engine.Error = engine.ErasedCode + " the partition has been erased since the backup"
	errLoadExists    engine.Error = engine.ExistsCode + " the partition has keys"
	errLoadSends     engine.Error = LoadSendsCode + " the partition has made or received other sends than in the backup"
	errLoadTooLarge  engine.Error = "ERR " + LoadTooLarge + " on the keys that one step of a restore deletes"
	errLoadLate      engine.Error = "TRYAGAIN: the restore's lease has run out"
	errLoadUnguarded engine.Error = "ERR this restore is v0.7.0's, or began before finish-upgrade, and so keeps no client away; " +
		"delete the key " + event.RestoreKey + " if it has left one, and run this release's"
	errLoadMalformed engine.Error = "ERR HS.LOAD is for \"homestead restore\", and these are not the partition's records"
)

// A Loader runs one program's steps. Its zero value is ready for use.
type Loader struct {
	// expected says that the program has passed LoadExpect. Without a fence, it is to restore its partition in one write, or not at all.
	expected bool
	// Lapsed says that a restore's deadline has passed. That is no outcome, as the step comes again with a later one.
	Lapsed bool
}

// A Result is what a step has to tell, if it does not fail.
type Result uint8

// The results. The last two are those of LoadClear and LoadVacant.
const (
	Done Result = iota
	NoKeysLeft
	KeysLeft
)

// Step runs one HS.LOAD, whose arity has been checked.
func (l *Loader) Step(tx *engine.Tx, args [][]byte) (Result, error) {
	nonce, badNonce := strconv.ParseUint(string(args[2]), 10, 64)
	erasedAt, ok := engine.ParseInt(args[3])
	deadline, hasDeadline := int64(0), len(args) > 6
	if hasDeadline && ok {
		deadline, ok = engine.ParseInt(args[6])
	}
	switch step, data := args[4], args[5]; {
	case badNonce != nil || !ok || len(args) > 7:
		return Done, errLoadMalformed
	case hasDeadline && !tx.Env.Fenced:
		return Done, errLoadLifted
	case hasDeadline && tx.Latest() > deadline:
		l.Lapsed = true
		return Done, errLoadLate
	case tx.ErasedAt() > erasedAt:
		return Done, errLoadErased
	case !hasDeadline && !l.expected && !holdsFence(tx, nonce) && changesKeys(step, data):
		return Done, errLoadUnguarded
	case engine.Is(step, LoadPut), engine.Is(step, LoadAdd):
		return Done, loadPuts(tx, data, nonce, step)
	case engine.Is(step, LoadClear), engine.Is(step, LoadVacant):
		return l.loadClear(tx, data, engine.Is(step, LoadVacant))
	case engine.Is(step, LoadFence):
		return Done, loadFence(tx, nonce, data)
	case engine.Is(step, LoadExpect):
		return Done, l.loadExpect(tx, nonce)
	case engine.Is(step, LoadInherit):
		return Done, loadInherit(tx, nonce, data)
	case engine.Is(step, LoadCounter):
		return Done, loadCounter(tx, data)
	case engine.Is(step, LoadUnfence):
		tx.Report.Fence = 0
		return Done, nil
	}
	return Done, errLoadMalformed
}

func changesKeys(step, data []byte) bool {
	if (engine.Is(step, LoadPut) || engine.Is(step, LoadAdd)) && store.WellFormed(data) {
		for w := range store.Writes(data) {
			if w.Space == store.Records || w.Space == store.History || isOfMember(w) {
				return true
			}
		}
	}
	return engine.Is(step, LoadClear)
}

func isOfMember(w store.Write) bool {
	return w.Space == store.Members && len(w.Key) > layout.IDBytes && binary.BigEndian.Uint64(w.Key) != 0
}

func (l *Loader) loadClear(tx *engine.Tx, pattern []byte, onlyCheck bool) (Result, error) {
	cost := 0
	for _, k := range tx.MatchingKeys(pattern, engine.ErasedBytes) {
		if cost += engine.KeyCostBytes + len(k.Key); tx.Report.Fence != 0 && tx.Store.WrittenBytes() > LoadedPieceBytes {
			return KeysLeft, nil
		}
		if o := tx.OpenToRemove(k.Key); o.Exists && !o.Fed && onlyCheck {
			return Done, errLoadExists
		} else if o.Exists && !o.Fed {
			o.Remove()
		}
		tx.CloseObjects()
	}
	if cost <= engine.ErasedBytes {
		return NoKeysLeft, nil
	} else if l.expected && tx.Report.Fence == 0 {
		return Done, errLoadTooLarge
	}
	return KeysLeft, nil
}

func loadPuts(tx *engine.Tx, effects []byte, nonce uint64, step []byte) error {
	if !store.WellFormed(effects) {
		return errLoadMalformed
	}
	renew := func(id uint64) uint64 { return max(engine.Mix(id^nonce), 1) }
	slot, outcomes := partition.Slot(tx.Env.Partition), layout.AppendField(nil, tx.Env.Partition)
	var members, records []uint64 // their new ids
	for w := range store.Writes(effects) {
		name, _, tombstone := layout.Erasure(w.Slot, w.Space, w.Key, w.Value)
		switch {
		case !w.Put || w.Slot != slot || store.Unfit(w.Value):
			return errLoadMalformed
		case w.Space == store.Records || w.Space == store.History:
			if id, err := loadRecord(tx, w, renew, step); err != nil {
				return err
			} else if id != 0 {
				records = append(records, id)
			}
		case tombstone && bytes.Equal(name, tx.Env.Partition):
			tx.Put(w.Space, w.Key, w.Value)
		case w.Space == store.Members && bytes.Equal(w.Key, tx.OwnKey(layout.CatalogPrefix)):
			feeds.NoteDropped(tx, feeds.LastDropped(tx)) // a whole restore has left the feed out
		case sends.Owns(w):
			if err := loadOfSends(tx, w); err != nil {
				return err
			}
		case isOfMember(w):
			members = append(members, renew(binary.BigEndian.Uint64(w.Key)))
			tx.KeyBuffer = append(layout.AppendID(tx.KeyBuffer[:0], members[len(members)-1]), w.Key[layout.IDBytes:]...)
			tx.Put(w.Space, tx.KeyBuffer, w.Value)
		case w.Space == store.Outcomes && bytes.HasPrefix(w.Key, outcomes):
			outcome, ok := once.Parse(w.Value)
			if !ok {
				return errLoadMalformed
			}
			_, found := tx.Load(w.Space, w.Key)
			if (!found || once.IsMarker(w.Key) && outcome.Deadline > tx.ErasedUpTo()) && !once.Overdue(w.Value, tx.Earliest()) {
				tx.Put(w.Space, w.Key, w.Value)
			}
		default:
			return errLoadMalformed
		}
	}
	noteLoading(tx, members, records)
	return nil
}

// loadRecord saves a key as any write would, which picks its tier and indexes its deadline. It returns its members' id, if any.
func loadRecord(tx *engine.Tx, w store.Write, renew func(id uint64) uint64, step []byte) (id uint64, _ error) {
	var c layout.Record
	if len(w.Key) < layout.HashBytes || !c.Parse(w.Value) || !tx.Env.Holds(w.Key[layout.HashBytes:]) {
		return 0, errLoadMalformed
	} else if c.Generations != (layout.Generations{}) && tx.Env.Format < engine.GenerationsSince {
		return 0, engine.ErrNotUpgraded
	}
	if c.Spread() {
		c.ID, c.Salt = renew(c.ID), (&engine.Object{Record: c}).Seed()
	}
	o := tx.OpenToRemove(w.Key[layout.HashBytes:])
	if o.Fed || o.Exists && engine.Is(step, LoadAdd) {
		return 0, errLoadExists
	} else if o.ID == c.ID { // a repeat, whose members stay
		o.ID = 0
	}
	o.Become(c.Kind)
	o.Record = c
	tx.CloseObjects()
	return c.ID, nil
}
