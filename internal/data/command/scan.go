package command

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// Keys and buckets are stored in the order of a 32-bit hash, so a cursor is
// just the next hash to visit. It needs no state on the server, and holds on any
// node however the data changes in between. A collection's also names the hash's seed,
// and starts again if that has changed, as a scan may repeat members but not miss any.

// maxScanCount caps COUNT.
const maxScanCount = 10_000

type scanOptions struct {
	count         int
	pattern       []byte
	patterned     bool
	allowed       KeyPatterns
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
			if s.pattern, s.patterned = args[i], true; k == noKind {
				s.pattern, s.allowed = cutPatterns(args[i])
			}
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
	return r.step() && admitted && s.allowed.Allow(name)
}

// visitCost is what a visit takes from the count. Long ones take more, to bound the reply.
func visitCost(visited []byte) int {
	const bytesPerCount = 1024
	return 1 + len(visited)/bytesPerCount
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
		order := orderTag(o.seed())
		if cursor&^math.MaxUint32 != order {
			cursor = 0
		}
		if !o.spread() {
			add(o.payload)
		} else {
			o.buckets(uint32(cursor), func(hash uint32, bucket page) bool {
				if s.count <= 0 {
					next = order | uint64(hash)
					return false
				}
				s.count -= visitCost(bucket)
				add(bucket)
				return true
			})
		}
		r.finishScan(start, 2, next, words)
		return nil
	}
}

// orderTag returns the upper half of a collection's cursors. It is never zero, and leaves them
// exact in a float64, as which some clients keep them.
func orderTag(seed uint64) uint64 { return 1<<52 | seed>>44<<32 }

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

// finishScan turns the words that follow r.out[:start] into a scan's reply, of so many elements.
func (r *Runner) finishScan(start, elements int, cursor uint64, words int) {
	r.value = resp.AppendArray(r.value[:0], elements)
	r.value = resp.AppendBulk(r.value, strconv.AppendUint(r.digits[:0], cursor, 10))
	r.out = slices.Insert(r.out, start, resp.AppendArray(r.value, words)...)
}
