package main

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// dataSuffixes end the names of the files that Homestead and Kvrocks serve reads from.
var dataSuffixes = []string{".sst", ".blob", ".history"}

// withholdPageCache evicts a folder's data from the page cache ten times a second, until the context
// ends. A host has far more memory than a trial has data, which a real server has not.
func withholdPageCache(ctx context.Context, dir string) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
			if !slices.Contains(dataSuffixes, filepath.Ext(path)) {
				return nil
			} else if file, err := os.Open(path); err == nil { // files come and go
				_, _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()
			}
			return nil
		})
	}
}
