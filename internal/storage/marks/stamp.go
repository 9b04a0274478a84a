package marks

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// A roster's file that has gone may only be out of sight, as on a volume that is not mounted. If it came back, it would
// vouch for any snapshot since. So each new file has a random stamp, and the data folder keeps the last.
// A folder that meets another takes the roster to have a new id, as if it had moved. Other folders are not affected.

const (
	stampFile   = "note-stamp"
	stampPrefix = "stamp "
	maskLayout  = "mask %x\n"
)

// stampIn returns nil for a file of v0.7.0.
func stampIn(saved []byte) []byte {
	for line := range bytes.Lines(saved) {
		if bytes.HasPrefix(line, []byte(stampPrefix)) {
			return line
		}
	}
	return nil
}

func newStamp() []byte { return []byte(stampPrefix + rand.Text() + "\n") }

// readStamp returns a folder's, and how its id for the roster differs from the file's.
func readStamp(folder string) (stamp []byte, mask uint64) {
	saved, _ := os.ReadFile(filepath.Join(folder, stampFile))
	_, _ = fmt.Sscanf(string(saved), maskLayout, &mask) // or else it has neither
	return stampIn(saved), mask
}

// maskFor returns that of a folder which is to serve under a file with some stamp.
func maskFor(folder string, stamp []byte) uint64 {
	last, mask := readStamp(folder)
	if stamp != nil && last != nil && !bytes.Equal(stamp, last) {
		return newInstance()
	}
	return mask
}

func stampFolder(folder string, stamp []byte, mask uint64) {
	if last, lastMask := readStamp(folder); !bytes.Equal(last, stamp) || lastMask != mask {
		// A node must start on a full disk. An earlier stamp that stays only makes the folder count as moved.
		_ = atomicfile.WriteDurably(filepath.Join(folder, stampFile), append(fmt.Appendf(nil, maskLayout, mask), stamp...), 0o600)
	}
}
