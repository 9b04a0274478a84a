package marks

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"strings"
)

// A roster's file is text, in records of one length: first a header with its id, its number of entries and its stamp, and then
// each entry. Each record ends with a checksum. Records keep their places and cross no sector, so a torn write mixes only old ones and new.
//
// v0.7.0 reads and writes just the id and each entry's first line, and v0.6.0 just the latter.
const (
	idLayout    = "roster %x\n"
	countLayout = "entries %d\n"
	shiftLayout = "founding %x, shard %d, shift %d\n"
	// termLayout is an entry's term, and then the term and index of its last position.
	termLayout    = "%x %x %x\n"
	recordBytes   = 128
	checksumBytes = 9
)

// record pads some lines, and adds a checksum that also covers the record's number in its file.
func record(number int, lines string) []byte {
	padded := fmt.Appendf(make([]byte, 0, recordBytes), "%-*s", recordBytes-checksumBytes, lines)
	return fmt.Appendf(padded, "%08x\n", crc32.Update(uint32(number), crc32.IEEETable, padded))
}

// recordIn returns the lines of one, or nothing if it is damaged or missing.
func recordIn(saved []byte, number int) string {
	if len(saved) < (number+1)*recordBytes {
		return ""
	}
	found := saved[number*recordBytes:][:recordBytes]
	if lines := string(found[:recordBytes-checksumBytes]); bytes.Equal(record(number, lines), found) {
		return lines
	}
	return ""
}

// header has the number of entries before the stamp, so that no file which is cut off looks like v0.7.0's with a stamp.
func (s stamp) header(entries int) []byte {
	return record(0, fmt.Sprintf(idLayout+countLayout+shiftLayout, s.id, entries, s.file, stampShard, int64(s.mask)))
}

func (e entry) record(place int) []byte {
	last := e.progress.Last
	return record(place+1, e.shiftLine()+fmt.Sprintf(termLayout, uint64(e.term), uint64(last.Term), last.Index))
}

func (e entry) shiftLine() string {
	return fmt.Sprintf(shiftLayout, e.founding, e.shard, e.progress.Shift)
}

func parseShift(line string) (e entry, ok bool) {
	_, err := fmt.Sscanf(line, shiftLayout, &e.founding, &e.shard, &e.progress.Shift)
	return e, err == nil && e.shiftLine() == line
}

// parse takes in the entries that can be read. It reports whether the file is sound, and whether it then has an id.
func (r *Roster) parse(saved []byte) (sound, hasID bool) {
	var id uint64
	var entries int
	if _, err := fmt.Sscanf(recordIn(saved, 0), idLayout+countLayout, &id, &entries); err != nil {
		return r.parseEarlier(string(saved))
	}
	for place := range entries { // any further record is from a save that never ended
		var e entry
		last := &e.progress.Last
		if _, err := fmt.Sscanf(recordIn(saved, place+1), shiftLayout+termLayout,
			&e.founding, &e.shard, &e.progress.Shift, &e.term, &last.Term, &last.Index); err == nil {
			r.raise(e)
		}
	}
	sound = len(r.entries) == entries
	return sound, sound
}

// parseEarlier is parse for a file without checksums. That is sound only if an earlier release could have written every line.
func (r *Roster) parseEarlier(saved string) (sound, hasID bool) {
	entries, hasID := strings.CutPrefix(saved, fmt.Sprintf(idLayout, stampIn([]byte(saved)).id))
	sound = true
	for line := range strings.Lines(entries) {
		if e, ok := parseShift(line); !ok {
			sound = false
		} else if e.shard != stampShard {
			r.raise(e)
		}
	}
	return sound, sound && hasID
}
