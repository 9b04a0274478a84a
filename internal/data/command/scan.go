package command

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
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
// k is NoKind.
func parseScanOptions(args [][]byte, k layout.Kind) (s scanOptions, err error) {
	s.count = 10
	for i := 0; i < len(args); i++ {
		word, hasValue := args[i], i+1 < len(args)
		switch {
		case engine.Is(word, "count") && hasValue:
			i++
			n, ok := engine.ParseInt(args[i])
			if !ok {
				return s, errNotInteger
			}
			if s.count = int(min(n, maxScanCount)); n < 1 {
				return s, errSyntax
			}
		case engine.Is(word, "match") && hasValue:
			i++
			if s.pattern, s.patterned = args[i], true; k == layout.NoKind {
				s.pattern, s.allowed = cutPatterns(args[i])
			}
		case engine.Is(word, "type") && hasValue && k == layout.NoKind:
			i++
			s.typeName, s.typed = args[i], true
			known := slices.ContainsFunc(layout.KindNames[layout.StringKind:], func(name string) bool { return engine.Is(args[i], name) })
			if !known && !engine.Is(args[i], "stream") {
				return s, engine.Error("ERR unknown type name '" + engine.Quote(args[i]) + "'")
			}
		case engine.Is(word, "novalues") && k != layout.HashKind:
			return s, engine.Error("ERR NOVALUES option can only be used in HSCAN")
		case engine.Is(word, "noscores") && k != layout.ZsetKind:
			return s, engine.Error("ERR NOSCORES option can only be used in ZSCAN")
		case engine.Is(word, "novalues"), engine.Is(word, "noscores"):
			s.withoutValues = true
		default:
			return s, errSyntax
		}
	}
	return s, nil
}

func (s *scanOptions) admits(r *Runner, name []byte) bool {
	const comparisonsPerStep = 32
	effort := r.StepsLeft * comparisonsPerStep
	admitted := !s.patterned || glob.MatchWithin(s.pattern, name, &effort)
	r.StepsLeft = effort / comparisonsPerStep
	return r.Step() && admitted && s.allowed.Allow(name)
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
func scanMembers(k layout.Kind) handler {
	return func(r *Runner, args [][]byte) error {
		cursor, err := parseCursor(args[2])
		if err != nil {
			return err
		}
		o, err := r.OpenAs(args[1], k)
		if err != nil {
			return err
		}
		s, err := parseScanOptions(args[3:], k)
		if err != nil && o.Exists {
			return err
		}
		start, words, next := len(r.out), 0, uint64(0)
		add := func(p layout.Page) {
			for e := range p.All {
				if s.admits(r, e.Name) {
					words += r.addScanned(k, e, !s.withoutValues)
				}
			}
		}
		order := orderTag(o.Seed())
		if cursor&^math.MaxUint32 != order {
			cursor = 0
		}
		if !o.Spread() {
			add(o.Payload)
		} else {
			o.Buckets(uint32(cursor), func(hash uint32, bucket layout.Page) bool {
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
func (r *Runner) addScanned(k layout.Kind, e layout.Entry, withValue bool) int {
	r.addBulk(e.Name)
	switch {
	case k == layout.SetKind || !withValue:
		return 1
	case k == layout.ZsetKind: // a string in RESP3 too
		r.addBulk(engine.AppendDouble(r.Digits[:0], e.Score()))
	default:
		r.addBulk(e.Value)
	}
	return 2
}

// finishScan turns the words that follow r.out[:start] into a scan's reply, of so many elements.
func (r *Runner) finishScan(start, elements int, cursor uint64, words int) {
	r.ValueBuffer = resp.AppendArray(r.ValueBuffer[:0], elements)
	r.ValueBuffer = resp.AppendBulk(r.ValueBuffer, strconv.AppendUint(r.Digits[:0], cursor, 10))
	r.out = slices.Insert(r.out, start, resp.AppendArray(r.ValueBuffer, words)...)
}
