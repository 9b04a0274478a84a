package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/event"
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
	LoadErasedCode = "ERASED"
	LoadExistsCode = "BUSYKEY"
	LoadSendsCode  = "SENDS"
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
	errLoadErased    replyError = LoadErasedCode + " the partition has been erased since the backup"
	errLoadExists    replyError = LoadExistsCode + " the partition has keys"
	errLoadSends     replyError = LoadSendsCode + " the partition has made or received other sends than in the backup"
	errLoadTooLarge  replyError = "ERR " + LoadTooLarge + " on the keys that one step of a restore deletes"
	errLoadLate      replyError = "TRYAGAIN: the restore's lease has run out"
	errLoadUnguarded replyError = "ERR this restore is v0.7.0's, or began before finish-upgrade, and so keeps no client away; " +
		"delete the key " + event.RestoreKey + " if it has left one, and run this release's"
	errLoadMalformed replyError = "ERR HS.LOAD is for \"homestead restore\", and these are not the partition's records"
)

func load(r *Runner, args [][]byte) error {
	nonce, badNonce := strconv.ParseUint(string(args[2]), 10, 64)
	erasedAt, ok := parseInt(args[3])
	deadline, hasDeadline := int64(0), len(args) > 6
	if hasDeadline && ok {
		deadline, ok = parseInt(args[6])
	}
	switch step, data := args[4], args[5]; {
	case badNonce != nil || !ok || len(args) > 7:
		return errLoadMalformed
	case hasDeadline && !r.env.Fenced:
		return errLoadLifted
	case hasDeadline && r.latest() > deadline:
		r.lapsed = true
		return errLoadLate
	case r.erasedAt() > erasedAt:
		return errLoadErased
	case !hasDeadline && !r.expected && !r.holdsFence(nonce) && changesKeys(step, data):
		return errLoadUnguarded
	case is(step, LoadPut), is(step, LoadAdd):
		return r.loadPuts(data, nonce, step)
	case is(step, LoadClear), is(step, LoadVacant):
		return r.loadClear(data, is(step, LoadVacant))
	case is(step, LoadFence):
		return r.loadFence(nonce, data)
	case is(step, LoadExpect):
		return r.loadExpect(nonce)
	case is(step, LoadInherit):
		return r.loadInherit(nonce, data)
	case is(step, LoadCounter):
		return r.loadCounter(data)
	case is(step, LoadUnfence):
		r.report.Fence = 0
		return r.ok()
	}
	return errLoadMalformed
}

func changesKeys(step, data []byte) bool {
	if (is(step, LoadPut) || is(step, LoadAdd)) && store.WellFormed(data) {
		for w := range store.Writes(data) {
			if w.Space == store.Records || w.Space == store.History || isOfMember(w) {
				return true
			}
		}
	}
	return is(step, LoadClear)
}

func isOfMember(w store.Write) bool {
	return w.Space == store.Members && len(w.Key) > idBytes && binary.BigEndian.Uint64(w.Key) != 0
}

func (r *Runner) loadClear(pattern []byte, onlyCheck bool) error {
	cost := 0
	for _, k := range r.matchingKeys(pattern, erasedBytes) {
		if cost += keyCostBytes + len(k.key); r.report.Fence != 0 && r.tx.WrittenBytes() > LoadedPieceBytes {
			return r.count(1)
		}
		if o := r.openToRemove(k.key); o.exists && !o.fed && onlyCheck {
			return errLoadExists
		} else if o.exists && !o.fed {
			o.remove()
		}
		r.closeObjects()
	}
	if cost <= erasedBytes {
		return r.count(0)
	} else if r.expected && r.report.Fence == 0 {
		return errLoadTooLarge
	}
	return r.count(1)
}

func (r *Runner) loadPuts(effects []byte, nonce uint64, step []byte) error {
	if !store.WellFormed(effects) {
		return errLoadMalformed
	}
	renew := func(id uint64) uint64 { return max(mix(id^nonce), 1) }
	slot, outcomes := partition.Slot(r.env.Partition), appendField(nil, r.env.Partition)
	var members, records []uint64 // their new ids
	for w := range store.Writes(effects) {
		name, _, tombstone := Erasure(w.Slot, w.Space, w.Key, w.Value)
		switch {
		case !w.Put || w.Slot != slot || store.Unfit(w.Value):
			return errLoadMalformed
		case w.Space == store.Records || w.Space == store.History:
			if id, err := r.loadRecord(w, renew, step); err != nil {
				return err
			} else if id != 0 {
				records = append(records, id)
			}
		case tombstone && bytes.Equal(name, r.env.Partition):
			r.put(w.Space, w.Key, w.Value)
		case w.Space == store.Members && bytes.Equal(w.Key, r.ownKey(catalogPrefix)):
			r.noteDropped(r.lastDropped()) // a whole restore has left the feed out
		case IsOfSends(w):
			if err := r.loadOfSends(w); err != nil {
				return err
			}
		case isOfMember(w):
			members = append(members, renew(binary.BigEndian.Uint64(w.Key)))
			r.key = append(appendID(r.key[:0], members[len(members)-1]), w.Key[idBytes:]...)
			r.put(w.Space, r.key, w.Value)
		case w.Space == store.Outcomes && bytes.HasPrefix(w.Key, outcomes):
			outcome, ok := once.Parse(w.Value)
			if !ok {
				return errLoadMalformed
			}
			_, found := r.load(w.Space, w.Key)
			if (!found || once.IsMarker(w.Key) && outcome.Deadline > r.erasedUpTo()) && !once.Overdue(w.Value, r.earliest()) {
				r.put(w.Space, w.Key, w.Value)
			}
		default:
			return errLoadMalformed
		}
	}
	r.noteLoading(members, records)
	return r.ok()
}

// loadRecord saves a key as any write would, which picks its tier and indexes its deadline. It returns its members' id, if any.
func (r *Runner) loadRecord(w store.Write, renew func(id uint64) uint64, step []byte) (id uint64, _ error) {
	var c record
	if len(w.Key) < hashBytes || !c.parse(w.Value) || !r.env.holds(w.Key[hashBytes:]) {
		return 0, errLoadMalformed
	} else if c.generations != (generations{}) && r.env.Format < generationsSince {
		return 0, ErrNotUpgraded
	}
	if c.spread() {
		c.id, c.salt = renew(c.id), (&object{record: c}).seed()
	}
	o := r.openToRemove(w.Key[hashBytes:])
	if o.fed || o.exists && is(step, LoadAdd) {
		return 0, errLoadExists
	} else if o.id == c.id { // a repeat, whose members stay
		o.id = 0
	}
	o.become(c.kind)
	o.record = c
	r.closeObjects()
	return c.id, nil
}

// Matches reports whether a key matches a pattern of SCAN.
func Matches(pattern, key []byte) bool {
	return string(pattern) == "*" || matches(pattern, key, new(math.MaxInt))
}

// A Load is what HS.LOAD is to store of a partition.
type Load struct {
	// Writes begins with so many that are Unkeyed: a tombstone, ONCE ids and the records of sends.
	Writes  []store.Write
	Unkeyed int
	// Keys counts those among the writes, and Lost those that are left out, as every replica had lost their values.
	Keys, Lost int
	ErasedAt   int64
	// Counter is that of the partition's sends, as it is stored.
	Counter []byte
	// Sending says that some of them were on their way.
	Sending bool
}

// Loadable picks what HS.LOAD takes of a partition's effects. Each key comes right after its members, so it is never
// seen without them. It leaves out what is overdue at a time, and a feed's stream is only noted as dropped.
//
// A pattern is for chosen users. It takes only the keys that match, and nothing of sends, as other users go on from where they are.
func Loadable(effects, pattern []byte, nowMillis int64) (l Load) {
	members, lost := map[uint64][]store.Write{}, func(w store.Write) bool { return store.Unfit(w.Value) }
	for w := range store.Writes(effects) {
		if isCounter(w) {
			l.Counter = w.Value
		} else if w.Space == store.Members && bytes.HasPrefix(w.Key, []byte(outboxPrefix)) {
			l.Sending = true
		}
		if _, at, tombstone := Erasure(w.Slot, w.Space, w.Key, w.Value); tombstone {
			l.Writes, l.ErasedAt = append(l.Writes, w), at
		} else if w.Space == store.Outcomes && !once.Overdue(w.Value, nowMillis) || pattern == nil && IsOfSends(w) {
			l.Writes = append(l.Writes, w)
		} else if _, id := Owner(w.Slot, w.Space, w.Key); id != 0 {
			members[id] = append(members[id], w)
		} else if name, lost := lostFeed(w); lost && pattern == nil {
			w.Space, w.Key, w.Value = store.Members, append([]byte(catalogPrefix), name...), event.Encode(new(event.Dropped))
			l.Writes = append(l.Writes, w)
		}
	}
	l.Unkeyed = len(l.Writes)
	redactOutcomes(l.Writes)
	for w := range store.Writes(effects) {
		var c record
		if w.Space != store.Records && w.Space != store.History || pattern != nil && !Matches(pattern, w.Key[hashBytes:]) {
			continue
		} else if lost(w) {
			l.Lost++
		} else if c.parse(w.Value); c.overdue(nowMillis) || c.isFeed() {
			continue
		} else if slices.ContainsFunc(members[c.id], lost) {
			l.Lost++
		} else {
			l.Writes, l.Keys = append(append(l.Writes, members[c.id]...), w), l.Keys+1
		}
	}
	return l
}

// redactOutcomes takes the replies out of those that have been erased. A copy has them, and every marker, until they are purged.
func redactOutcomes(writes []store.Write) {
	var erasedUpTo int64
	for _, w := range writes {
		if marker, _ := once.Parse(w.Value); w.Space == store.Outcomes && once.IsMarker(w.Key) {
			erasedUpTo = max(erasedUpTo, marker.Deadline)
		}
	}
	for i, w := range writes {
		if outcome, _ := once.Parse(w.Value); w.Space == store.Outcomes && !once.IsMarker(w.Key) && outcome.Erased(erasedUpTo) {
			writes[i].Value = once.Redacted(w.Value)
		}
	}
}

// MoveOutcome returns the put of a ONCE id as another partition would have it. A deadline that erasures
// have put off comes back, or the next erasure there would not reach it.
func MoveOutcome(w store.Write, name []byte, nowMillis int64) store.Write {
	if outcome, ok := once.Parse(w.Value); ok && outcome.Deadline > once.Deadline(0, nowMillis) {
		outcome.Deadline = once.Deadline(0, nowMillis)
		w.Value = outcome.Append(nil)
	}
	_, id := cutField(w.Key)
	w.Slot, w.Key = partition.Slot(name), appendOutcomeKey(nil, name, id)
	return w
}
