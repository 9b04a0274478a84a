package marks

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// A roster's file that has gone may only be out of sight, as on a volume that is not mounted. If it came back, it would
// vouch for any snapshot since. So each new file has a random stamp, and the data folder keeps the last.
// A folder that meets another under the same id takes the roster to have a new one, as if it had moved. Other folders are not affected.
//
// v0.7.0 knows of no stamps. So the file has the id as its last folder takes it, and its stamp looks like an entry, which that release keeps.

const (
	stampFile = "note-stamp"
	// stampShard is one that no cluster has.
	stampShard = math.MaxUint16
)

// A stamp begins a roster's file, and is all of the folder's.
type stamp struct {
	// id is the roster's, as the folder takes it.
	id uint64
	// file is zero for one that only v0.7.0 has written.
	file uint64
	// mask is how the folder's id for the roster differs from the one that the file began with.
	mask uint64
}

func stampIn(saved []byte) (s stamp) {
	if _, err := fmt.Sscanf(string(saved), idLayout, &s.id); err != nil {
		return stamp{}
	}
	for line := range strings.Lines(string(saved)) {
		if e, ok := parseShift(line); ok && e.shard == stampShard {
			s.file, s.mask = e.founding, uint64(e.progress.Shift)
			break
		}
	}
	return s
}

// takenBy returns a file's as a folder takes it.
func (s stamp) takenBy(folder string) stamp {
	own, stamped := readStamp(folder)
	if stamped && (own.file == 0 || own.file != s.file && own.id == s.id) {
		own.mask = newInstance()
	} else if stamped && own.file != s.file {
		own.mask = s.mask // it has moved, unless v0.7.0 has since served from it here
	}
	return stamp{s.id ^ s.mask ^ own.mask, s.file, own.mask}
}

// readStamp returns a folder's, and reports whether it has ever had one. That may be damaged, and is then zero.
func readStamp(folder string) (_ stamp, found bool) {
	saved, err := os.ReadFile(filepath.Join(folder, stampFile))
	return stampIn([]byte(recordIn(saved, 0))), !errors.Is(err, fs.ErrNotExist)
}

func stampFolder(folder string, s stamp) error {
	if last, _ := readStamp(folder); last == s {
		return nil
	}
	return atomicfile.WriteDurably(filepath.Join(folder, stampFile), s.header(0), 0o600)
}
