package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const errScanFenced engine.Error = "TRYAGAIN: a partition at this cursor is being restored; `homestead status` names it"

// This file is SCAN, whose cursor is a slot and then a hash within it.
const (
	cursorSlotShift = 8 * layout.HashBytes
	// maxScanSlots caps the slots of one step, and maxScanBytes the values that it reads.
	maxScanSlots = 1024
	maxScanBytes = 4 << 20
	// An overdue key counts as so many of those, since its home has to be asked about it.
	overdueBytes = maxScanBytes / 128
)

// A survey is a SCAN step under way. Its count runs down as keys are visited.
type survey struct {
	scanOptions
	slot topology.Slot
	hash uint64
	// tagEnd, unless zero, is the hash at which the whole scan ends, within this slot.
	tagEnd    uint64
	bytesLeft int
	found     int
	overdue   [][]byte // which would have been found otherwise
	visits    []visit  // of the slot
}

// A visit is a stored key, with what is known of its record.
type visit struct {
	hash uint64
	key  []byte
	layout.Record
}

func (v *visit) surcharge(r *Runner) (bytes int) {
	if v.Due(r.Env.NowMillis) {
		return overdueBytes
	}
	return 0
}

// SurveySlot returns the slot at which a SCAN command's cursor points. An
// error's text is the reply.
func SurveySlot(args [][]byte) (topology.Slot, error) {
	s, err := newSurvey(args)
	return s.slot, err
}

// SurveyCursor returns the cursor that points at the start of a slot.
func SurveyCursor(slot topology.Slot) uint64 { return uint64(slot) << cursorSlotShift }

func newSurvey(args [][]byte) (s survey, err error) {
	if len(args) < 2 {
		return s, errArity("scan")
	}
	cursor, err := parseCursor(args[1])
	if err != nil || cursor>>cursorSlotShift >= topology.Slots {
		return s, errCursor
	}
	s.slot, s.hash, s.bytesLeft = topology.Slot(cursor>>cursorSlotShift), cursor&math.MaxUint32, maxScanBytes
	s.scanOptions, err = parseScanOptions(args[2:], layout.NoKind)
	if name, ok := PartitionOfPattern(s.pattern); ok {
		s.confine(name)
	}
	return s, err
}

// confine skips all that lies before and after a partition's keys.
func (s *survey) confine(name []byte) {
	slot, first := partition.Slot(name), uint64(layout.GroupOf(name))
	s.tagEnd = first + layout.GroupHashes
	switch {
	case s.slot < slot:
		s.hash = first
	case s.slot > slot:
		s.hash = s.tagEnd
	}
	s.slot, s.hash = slot, min(max(s.hash, first), s.tagEnd)
}

// PartitionOfPattern returns the partition of all keys that match, if they have the same. A
// wildcard before the tag could match another tag, which would come first.
func PartitionOfPattern(pattern []byte) (name []byte, ok bool) {
	literal := pattern
	if i := bytes.IndexAny(pattern, `*?[\`); i >= 0 {
		literal = pattern[:i]
	}
	name = partition.Of(literal)
	return name, len(name) < len(literal) || len(literal) == len(pattern) && len(pattern) > 0
}

// Survey runs one step of SCAN in the shard that holds slots, and appends the
// reply. At the shard's end, the cursor points at the next shard. An error is the store's.
//
// A key that is overdue in this copy may have been renewed at its home. Any such keys follow the
// rest, in a third element, for the caller to ask about.
//
// What a slot costs to scan depends on the disk, and on what is stored beside it. So the
// step also ends after any slot once late says so.
func (r *Runner) Survey(p *Program, sh *store.Bank, slots topology.SlotRange, nowMillis int64, late func() bool, reply []byte) ([]byte, error) {
	if len(p.Commands) != 1 {
		return resp.AppendError(reply, engine.ErrMalformed.Error()), nil
	}
	s, err := newSurvey(p.Commands[0])
	if err == nil && (s.slot < slots.First || s.slot >= slots.End) {
		err = errCursor
	}
	if err != nil {
		return resp.AppendError(reply, err.Error()), nil
	}
	r.run = run{out: reply, outStart: len(reply)}
	r.Reset()
	r.Env.NowMillis, r.StepsLeft, r.ReplyLimit = nowMillis, engine.MaxReadSteps, engine.MaxReplyBytes
	defer r.end()
	var tx store.Tx
	for end := min(slots.End, s.slot+maxScanSlots); s.slot < end && s.count > 0 && s.bytesLeft > 0; {
		sh.Begin(&tx, s.slot)
		s.scanSlot(r, &tx)
		if err := tx.End(); err != nil {
			return reply, err
		} else if late() {
			break
		}
	}
	elements := 2
	if len(s.overdue) > 0 {
		elements++
		r.array(len(s.overdue))
		for _, key := range s.overdue {
			r.addBulk(key)
		}
	}
	r.finishScan(len(reply), elements, uint64(s.slot%topology.Slots)<<cursorSlotShift|s.hash, s.found)
	if r.Refusal != nil {
		return resp.AppendError(reply, r.Refusal.Error()), nil
	}
	return r.out, nil
}

// scanSlot advances to the next slot, or until the count runs out.
func (s *survey) scanSlot(r *Runner, tx *store.Tx) {
	end := s.visitTiers(r, tx)
	if restores.MeetsFence(tx, s.hash, end) {
		r.Refuse(errScanFenced)
	}
	for i := range s.visits {
		v := &s.visits[i]
		if v.hash >= end {
			continue
		}
		s.count, s.bytesLeft = s.count-visitCost(v.key), s.bytesLeft-len(v.Payload)-v.surcharge(r)
		switch {
		case partition.Hidden(s.slot, v.key) || !s.wants(r, v):
		case v.Due(r.Env.NowMillis):
			s.overdue = append(s.overdue, bytes.Clone(v.key))
		default:
			r.addBulk(v.key)
			s.found++
		}
	}
	switch s.hash = end; end {
	case s.tagEnd:
		s.slot, s.hash = topology.Slots, 0
	case layout.HashesEnd:
		s.slot, s.hash = s.slot+1, 0
	}
}

// visitTiers notes the next keys, and returns the hash before which it has them all. It goes equally far
// in both tiers, so a key that moves from one to the other is still seen once.
func (s *survey) visitTiers(r *Runner, tx *store.Tx) (end uint64) {
	end = cmp.Or(s.tagEnd, layout.HashesEnd)
	if s.visits = s.visits[:0]; s.hash < end {
		tx.Scan(store.Records, layout.HashBound(s.hash), layout.HashBound(end), s.visitor(r, &end, (*layout.Record).Parse))
		tx.ScanHistory(layout.HashBound(s.hash), layout.HashBound(end), s.visitor(r, &end, (*layout.Record).ParseHead))
	}
	return end
}

func (s *survey) wants(r *Runner, v *visit) bool {
	return (!s.typed || engine.Is(s.typeName, layout.KindNames[v.Kind])) && s.admits(r, v.key)
}

// visitor returns a function that notes one tier's keys. Once it has had enough it lowers
// end, but never to between keys that share a hash.
func (s *survey) visitor(r *Runner, end *uint64, parse func(*layout.Record, []byte) bool) func(storeKey, stored []byte) bool {
	count, bytesLeft, last := s.count, s.bytesLeft, s.hash
	return func(storeKey, stored []byte) bool {
		v := visit{hash: uint64(binary.BigEndian.Uint32(storeKey)), key: storeKey[layout.HashBytes:]}
		if v.hash != last && (count <= 0 || bytesLeft <= 0) {
			*end = v.hash
			return false
		}
		if listed := store.Unfit(stored) && !s.typed; !listed && !parse(&v.Record, stored) { // a lost value's key still exists
			r.Refuse(engine.ErrDamaged)
		}
		count, bytesLeft, last = count-visitCost(v.key), bytesLeft-len(stored)-v.surcharge(r), v.hash
		s.visits = append(s.visits, v)
		return true
	}
}
