package cluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/noise"
)

// A leader reads an old entry back for a member that was down.
func TestANodeThatMeetsDamageInItsLogStaysUp(t *testing.T) {
	w := start(t)
	const marker = "a bit of this entry flips"
	keys := newKeys(usEast)
	key := keys[0] + ":receipt"
	w.incrementAll(usEast, keys...)
	leader := w.leaderOf(usEast, key)
	laggard := w.followersOf(usEast, leader)[0]
	w.fault("kill", laggard)
	write := func(value string) {
		w.eventually("a write", func() error { return w.do(leader, "SET", key, value).Err() })
	}
	write(marker)
	for i := range 40 { // which leaves it only on the disk
		write(noise.Of(fmt.Sprint(i), 100_000))
	}

	// Whichever of the two comes to lead.
	holders := w.followersOf(usEast, laggard)
	for _, name := range holders {
		paths, err := filepath.Glob(filepath.Join(w.process(name).Dir, "log", "*.log"))
		w.must(err)
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if w.must(err); bytes.Contains(data, []byte(marker)) {
				file, err := os.OpenFile(path, os.O_WRONLY, 0)
				w.must(err)
				_, err = file.WriteAt([]byte{'b'}, int64(bytes.Index(data, []byte(marker))))
				w.must(err)
				w.must(file.Close())
			}
		}
	}
	w.fault("start", laggard)
	w.awaitReady()
	if logs := w.logOf(holders[0]) + w.logOf(holders[1]); !strings.Contains(logs, "starting again") {
		t.Error("no node met the damage")
	}
	w.expectAll(usEast, "strong", 1, keys...)
}
