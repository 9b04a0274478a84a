package lsm

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

func TestANewTableWaitsForTheFilesOfItsWriter(t *testing.T) {
	fs, refusals := (&PebbleEngine{Config: Config{FS: vfs.NewMem()}}).tableFS(nil), 2
	fs.newWriter = func() (*directio.Writer, error) {
		if refusals--; refusals >= 0 {
			return nil, os.NewSyscallError("eventfd", syscall.EMFILE)
		}
		return directio.NewWriter()
	}
	file, err := fs.Create(StagedTable, vfs.WriteCategoryUnspecified)
	if err != nil || refusals >= 0 {
		t.Fatalf("with %d refusals left: %v", refusals, err)
	}
	if err := file.Close(); err != nil {
		t.Error(err)
	}
}
