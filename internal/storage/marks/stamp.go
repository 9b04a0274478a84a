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
// A folder that meets another takes the roster to have a new id, as if it had moved. Other folders are not affected.
//
// v0.7.0 knows of no stamps. So the file has the id as its last folder takes it, and its stamp looks like an entry, which that release keeps.

const (
	stampFile = "note-stamp"
	// stampShard is one that no cluster has.
	stampShard = math.MaxUint16
)

type stamp struct {
	// file is zero for one that only v0.7.0 has written.
	file uint64
	// mask is how the folder's id for the roster differs from the one that the file began with.
	mask uint64
}

func (s stamp) String() string { return fmt.Sprintf(shiftLayout, s.file, stampShard, int64(s.mask)) }

func stampIn(saved []byte) stamp {
	for line := range strings.Lines(string(saved)) {
		if e, ok := parseShift(line); ok && e.shard == stampShard {
			return stamp{e.founding, uint64(e.progress.Shift)}
		}
	}
	return stamp{}
}

// readStamp returns a folder's, and reports whether it has ever had one. That may be damaged, and is then zero.
func readStamp(folder string) (_ stamp, found bool) {
	saved, err := os.ReadFile(filepath.Join(folder, stampFile))
	return stampIn(saved), !errors.Is(err, fs.ErrNotExist)
}

func stampFolder(folder string, s stamp) error {
	if last, _ := readStamp(folder); last == s {
		return nil
	}
	return atomicfile.WriteDurably(filepath.Join(folder, stampFile), []byte(s.String()), 0o600)
}
