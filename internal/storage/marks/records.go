package marks

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"strconv"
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
func record(number int, lines string) []byte { return seal([]byte(lines), 0, number) }

// seal makes a record of the lines that end a buffer.
func seal(b []byte, start, number int) []byte {
	for len(b)-start < recordBytes-checksumBytes {
		b = append(b, ' ')
	}
	var sum [crc32.Size]byte
	binary.BigEndian.PutUint32(sum[:], crc32.Update(uint32(number), crc32.IEEETable, b[start:]))
	return append(hex.AppendEncode(b, sum[:]), '\n')
}

// offsetOf returns where the entry with some place is in the file.
func offsetOf(place int) int { return (place + 1) * recordBytes }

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

// appendRecord follows shiftLayout and termLayout by hand, as every commit waits for it.
func (e entry) appendRecord(b []byte, place int) []byte {
	start, last := len(b), e.progress.Last
	b = strconv.AppendUint(e.appendShift(b), uint64(e.term), 16)
	b = strconv.AppendUint(append(b, ' '), uint64(last.Term), 16)
	b = strconv.AppendUint(append(b, ' '), uint64(last.Index), 16)
	return seal(append(b, '\n'), start, place+1)
}

func (e entry) appendShift(b []byte) []byte {
	b = strconv.AppendUint(append(b, "founding "...), e.founding, 16)
	b = strconv.AppendUint(append(b, ", shard "...), uint64(e.shard), 10)
	b = strconv.AppendInt(append(b, ", shift "...), int64(e.progress.Shift), 10)
	return append(b, '\n')
}

func parseShift(line string) (e entry, ok bool) {
	_, err := fmt.Sscanf(line, shiftLayout, &e.founding, &e.shard, &e.progress.Shift)
	return e, err == nil && string(e.appendShift(nil)) == line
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
