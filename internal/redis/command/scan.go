package command

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Keys and buckets are stored in the order of a 32-bit hash, so a cursor is
// just the next hash to visit, with SCAN's slot above it. It needs no state on
// the server, and holds on any node however the data changes in between.
const (
	cursorSlotShift = 8 * hashBytes
	// maxScanCount caps COUNT, and maxScanSlots the slots of one SCAN step.
	maxScanCount = 10_000
	maxScanSlots = 1024
)

type scanOptions struct {
	count         int
	pattern       []byte
	patterned     bool
	typeName      []byte
	typed         bool
	withoutValues bool
}

// parseScanOptions reads the options for a collection of kind k, or for keys if
// k is noKind.
func parseScanOptions(args [][]byte, k kind) (s scanOptions, err error) {
	s.count = 10
	for i := 0; i < len(args); i++ {
		word, hasValue := args[i], i+1 < len(args)
		switch {
		case is(word, "count") && hasValue:
			i++
			n, ok := parseInt(args[i])
			if !ok {
				return s, errNotInteger
			}
			if s.count = int(min(n, maxScanCount)); n < 1 {
				return s, errSyntax
			}
		case is(word, "match") && hasValue:
			i++
			s.pattern, s.patterned = args[i], true
		case is(word, "type") && hasValue && k == noKind:
			i++
			s.typeName, s.typed = args[i], true
			known := slices.ContainsFunc(kindNames[stringKind:], func(name string) bool { return is(args[i], name) })
			if !known && !is(args[i], "stream") {
				return s, replyError("ERR unknown type name '" + quote(args[i]) + "'")
			}
		case is(word, "novalues") && k != hashKind:
			return s, replyError("ERR NOVALUES option can only be used in HSCAN")
		case is(word, "noscores") && k != zsetKind:
			return s, replyError("ERR NOSCORES option can only be used in ZSCAN")
		case is(word, "novalues"), is(word, "noscores"):
			s.withoutValues = true
		default:
			return s, errSyntax
		}
	}
	return s, nil
}

func (s *scanOptions) admits(r *Runner, name []byte) bool {
	const comparisonsPerStep = 32
	effort := r.stepsLeft * comparisonsPerStep
	admitted := !s.patterned || matches(s.pattern, name, &effort)
	r.stepsLeft = effort / comparisonsPerStep
	return r.step() && admitted
}

// charge takes one visit from the count. Long ones take more, to bound the reply.
func (s *scanOptions) charge(visited []byte) {
	const bytesPerCount = 1024
	s.count -= 1 + len(visited)/bytesPerCount
}

func parseCursor(word []byte) (uint64, error) {
	cursor, err := strconv.ParseUint(strings.TrimPrefix(string(word), "+"), 10, 64)
	if err != nil {
		return 0, errCursor
	}
	return cursor, nil
}

// scanMembers is HSCAN, SSCAN and ZSCAN. A packed collection takes one step.
func scanMembers(k kind) handler {
	return func(r *Runner, args [][]byte) error {
		cursor, err := parseCursor(args[2])
		if err != nil {
			return err
		}
		o, err := r.openAs(args[1], k)
		if err != nil {
			return err
		}
		s, err := parseScanOptions(args[3:], k)
		if err != nil && o.exists {
			return err
		}
		start, words, next := len(r.out), 0, uint64(0)
		add := func(p page) {
			for e := range p.all {
				if s.admits(r, e.name) {
					words += r.addScanned(k, e, !s.withoutValues)
				}
			}
		}
		if !o.spread() {
			add(o.payload)
		} else if cursor <= math.MaxUint32 {
			o.buckets(uint32(cursor), func(hash uint32, bucket page) bool {
				if s.count <= 0 {
					next = uint64(hash)
					return false
				}
				s.charge(bucket)
				add(bucket)
				return true
			})
		}
		r.finishScan(start, next, words)
		return nil
	}
}

// addScanned replies with a member, and returns the number of words that it took.
func (r *Runner) addScanned(k kind, e entry, withValue bool) int {
	r.addBulk(e.name)
	switch {
	case k == setKind || !withValue:
		return 1
	case k == zsetKind: // a string in RESP3 too
		r.addBulk(appendDouble(r.digits[:0], e.score()))
	default:
		r.addBulk(e.value)
	}
	return 2
}

// finishScan turns the words that follow r.out[:start] into a scan's reply.
func (r *Runner) finishScan(start int, cursor uint64, words int) {
	r.value = resp.AppendArray(r.value[:0], 2)
	r.value = resp.AppendBulk(r.value, strconv.AppendUint(r.digits[:0], cursor, 10))
	r.out = slices.Insert(r.out, start, resp.AppendArray(r.value, words)...)
}

// SurveySlot returns the slot at which a SCAN command's cursor points. An
// error's text is the reply.
func SurveySlot(args [][]byte) (topology.Slot, error) {
	slot, _, err := parseSurveyCursor(args)
	return slot, err
}

func parseSurveyCursor(args [][]byte) (slot topology.Slot, hash uint32, err error) {
	if len(args) < 2 {
		return 0, 0, errArity("scan")
	}
	cursor, err := parseCursor(args[1])
	if err != nil || cursor>>cursorSlotShift >= topology.Slots {
		return 0, 0, errCursor
	}
	return topology.Slot(cursor >> cursorSlotShift), uint32(cursor & math.MaxUint32), nil
}

// Survey runs one step of SCAN in the shard that holds slots, and appends the
// reply. At the shard's end, the cursor points at the next shard. Overdue keys
// are left out. An error is the store's.
func (r *Runner) Survey(p *Program, sh *store.Shard, slots topology.SlotRange, nowMillis int64, reply []byte) ([]byte, error) {
	s, err := newSurvey(p, slots)
	if err != nil {
		return resp.AppendError(reply, err.Error()), nil
	}
	r.run = run{env: Env{NowMillis: nowMillis}, out: reply, outStart: len(reply), stepsLeft: MaxReadSteps}
	defer r.end()
	var tx store.Tx
	for end := min(slots.End, s.slot+maxScanSlots); s.slot < end && s.count > 0; {
		sh.Begin(&tx, s.slot)
		s.scanSlot(r, &tx)
		if err := tx.End(); err != nil {
			return reply, err
		}
	}
	r.finishScan(len(reply), uint64(s.slot%topology.Slots)<<cursorSlotShift|uint64(s.hash), s.found)
	if r.refusal != nil {
		return resp.AppendError(reply, r.refusal.Error()), nil
	}
	return r.out, nil
}

// A survey is a SCAN step under way. Its count runs down as keys are visited.
type survey struct {
	scanOptions
	slot  topology.Slot
	hash  uint32
	found int
}

func newSurvey(p *Program, slots topology.SlotRange) (s survey, err error) {
	if len(p.Commands) != 1 {
		return s, errMalformed
	}
	if s.slot, s.hash, err = parseSurveyCursor(p.Commands[0]); err != nil {
		return s, err
	}
	if s.slot < slots.First || s.slot >= slots.End {
		return s, errCursor
	}
	s.scanOptions, err = parseScanOptions(p.Commands[0][2:], noKind)
	return s, err
}

// scanSlot advances to the next slot, or until the count runs out. It never
// stops between keys that share a hash.
func (s *survey) scanSlot(r *Runner, tx *store.Tx) {
	finished := true
	tx.Scan(store.Records, binary.BigEndian.AppendUint32(nil, s.hash), nil, false, func(storeKey, stored []byte) bool {
		hash, key := binary.BigEndian.Uint32(storeKey), storeKey[hashBytes:]
		finished = s.count > 0 || hash == s.hash
		if s.hash = hash; !finished {
			return false
		}
		s.charge(key)
		if partition.Hidden(s.slot, key) {
			return true
		}
		var c record
		if !c.parse(stored) {
			r.refuse(errDamaged)
		} else if !c.overdue(r.env.NowMillis) && (!s.typed || is(s.typeName, kindNames[c.kind])) && s.admits(r, key) {
			r.addBulk(key)
			s.found++
		}
		return true
	})
	if finished {
		s.slot, s.hash = s.slot+1, 0
	}
}
