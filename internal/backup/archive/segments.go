package archive

import (
	"context"
	"fmt"
	"hash/crc32"
	"iter"
	"math"
	"strings"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// A segment is the entries between two cursors.
type segment struct {
	Entries []stream.Entry
	End     End
	// After is the date that its writer had reached without them, or in format 6 is zero.
	After stream.Date
}

func (s *segment) Code(c *wire.Codec) {
	c.Stamp()
	wire.Slice(c, &s.Entries, math.MaxInt, (*stream.Entry).Code)
	if s.End.codeFields(c); c.Since(receiptsFormat) {
		wire.Int(c, &s.After)
	}
}

func (s *segment) tombstones() (t tombstones) {
	for i := range s.Entries {
		t.gather(s.Entries[i].Effects)
	}
	return t
}

// An extent says which entries a segment has, the date of its end, and whether a list of erasures belongs to it.
type extent struct {
	from, to lane.Vector
	date     stream.Date
	erases   bool
	undated  Span
}

func (s *segment) extent() extent {
	e := extent{s.End.Cursor.Positions(), s.End.Cursor.Positions(), s.End.Date, len(s.tombstones()) > 0, s.undated()}
	for i := range s.Entries {
		entry := &s.Entries[i]
		e.from[entry.Lane] = min(e.from[entry.Lane], entry.Position-1)
	}
	return e
}

func count(v lane.Vector) (entries uint64) {
	for _, position := range v {
		entries += uint64(position)
	}
	return entries
}

// A segment's name begins with the counts of its two cursors, and its date. So it begins where the copy or a segment
// with an earlier name ends, whoever wrote that. Then come a hash of its ends and its entries' order, and its run in each lane.
const (
	countsLayout  = "%016x-%016x-%016x"
	runLayout     = "%x_%x"
	erasesSuffix  = "-erases"
	undatedSuffix = "-undated"
)

// name settles the segment's content.
func (s *segment) name(format wire.Version) string {
	order := format.Append(nil, &segment{End: s.End, After: s.After})
	for i := range s.Entries {
		order = append(order, byte(s.Entries[i].Lane))
	}
	e, hash := s.extent(), crc32.ChecksumIEEE(order)
	if format < receiptsFormat { // which has room for a hash only in the date's last bits; an earlier date is as true
		const mask = 1<<24 - 1
		return fmt.Sprintf(countsLayout, count(e.from), count(e.to), max(int64(e.date)-mask, 0)&^mask|int64(hash&mask))
	}
	lanes := len(e.to)
	for lanes > 1 && e.to[lanes-1] == 0 {
		lanes--
	}
	runs := make([]string, lanes)
	for id := range runs {
		runs[id] = fmt.Sprintf(runLayout, uint64(e.from[id]), uint64(e.to[id]-e.from[id]))
	}
	name := fmt.Sprintf(countsLayout+"-%08x-%s", count(e.from), count(e.to), int64(e.date), hash, strings.Join(runs, "."))
	if e.erases {
		name += erasesSuffix
	}
	if e.undated.To != 0 {
		name += undatedSuffix
	}
	return name
}

// A segmentName is a segment as a listing shows it.
type segmentName struct {
	name  string
	bytes int64
	// first counts the entries before it, and its end is no earlier than date.
	first uint64
	date  stream.Date
}

// extent returns what the name says. One of format 6 does not say it, nor one of a segment that has writes without a date.
func (s *segmentName) extent() (e extent, known bool) {
	name, erases := strings.CutSuffix(s.name, erasesSuffix)
	fields := strings.Split(name, "-")
	if len(fields) != 5 {
		return e, false
	}
	for id, run := range strings.Split(fields[4], ".") {
		var from, entries uint64
		if _, err := fmt.Sscanf(strings.Replace(run, "_", " ", 1), "%x %x", &from, &entries); err != nil || id >= len(e.from) {
			return e, false
		}
		e.from[id], e.to[id] = lane.Position(from), lane.Position(from+entries)
	}
	e.date, e.erases = s.date, erases
	return e, true
}

// segments lists those that have at least so many entries before them, and the journals that markers name.
func (g *Generation) segments(ctx context.Context, first uint64) (names []segmentName, journals []string, _ error) {
	found, err := g.archive.bucket.List(ctx, g.folder+logFolder, fmt.Sprintf("%016x", first))
	for _, o := range found {
		s := segmentName{name: o.Name, bytes: o.Bytes}
		if _, err := fmt.Sscanf(o.Name, countsLayout, &s.first, new(uint64), &s.date); err == nil {
			names = append(names, s)
		} else if journal, marks := markedJournal(o.Name); marks {
			journals = append(journals, journal)
		}
	}
	return names, journals, err
}

// fetch yields some segments in order, and reads ahead.
func (g *Generation) fetch(ctx context.Context, names []segmentName) iter.Seq2[segmentName, future[*segment]] {
	return func(yield func(segmentName, future[*segment]) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var ahead []future[*segment]
		var aheadBytes int64
		for i, name := range names {
			for next := i + len(ahead); next < len(names) && len(ahead) < parallelReads && aheadBytes < int64(runBytes); next++ {
				aheadBytes, ahead = aheadBytes+names[next].bytes, append(ahead, begin(func() (*segment, error) {
					s := new(segment)
					return s, g.archive.load(ctx, g.folder+logFolder+names[next].name, s)
				}))
			}
			if !yield(name, ahead[0]) {
				return
			}
			ahead[0], ahead, aheadBytes = nil, ahead[1:], aheadBytes-name.bytes
		}
	}
}
