package aio

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/blockdev"
)

// ext4 reads a file's extents as it starts a read, however it is asked not to wait.
func TestDeviceThatIsFrozenHoldsUpNoSubmit(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	folder := t.TempDir()
	disk, block := blockdev.New(t, blockdev.Options{FileSystem: "ext4"}), bytes.Repeat([]byte{1}, blockBytes)
	disk.Replace(folder)
	written, err := os.Create(folder + "/file")
	for i := int64(0); i < 20 && err == nil; i++ { // more extents than an inode holds
		_, err = written.WriteAt(block, 2*i*blockBytes)
	}
	must(errors.Join(err, written.Close()))
	disk.Reboot()
	file, err := os.Open(folder + "/file")
	must(err)
	q, err := New[extent]()
	must(err)
	defer func() { must(errors.Join(q.Close(), file.Close())) }()

	disk.Freeze()
	thaw := time.AfterFunc(10*time.Second, disk.Thaw)
	if Prepare(file.Fd()) && ReadCached(file.Fd(), make([]byte, 100), 10*blockBytes) {
		t.Error("a block was cached after a reboot")
	}
	q.Add(file.Fd(), 10*blockBytes, blockBytes, extent{})
	if q.Submit(); !thaw.Stop() {
		t.Error("ReadCached or Submit waited for the disk")
	}
	disk.Thaw()
	drain(q, 1, func(_ extent, data []byte, err error) {
		if !bytes.Equal(data, block) {
			t.Errorf("read %d bytes, %v", len(data), err)
		}
	})
}
