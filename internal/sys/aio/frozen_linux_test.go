package aio

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/blockdev"
)

// ext4 reads a file's extents inside io_submit, however it is asked not to wait.
func TestDeviceThatIsFrozenHoldsUpNoSubmit(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	folder := t.TempDir()
	disk, block := blockdev.New(t, blockdev.Options{FileSystem: "ext4"}), bytes.Repeat([]byte{1}, BlockBytes)
	disk.Replace(folder)
	written, err := os.Create(folder + "/file")
	for i := int64(0); i < 20 && err == nil; i++ { // more extents than an inode holds
		_, err = written.WriteAt(block, 2*i*BlockBytes)
	}
	must(errors.Join(err, written.Close()))
	disk.Reboot()
	file, err := Open(folder + "/file")
	must(err)
	q, err := New[extent](1)
	must(err)
	defer func() { must(errors.Join(q.Close(), file.Close())) }()

	disk.Freeze()
	thaw := time.AfterFunc(10*time.Second, disk.Thaw)
	q.Add(file.Fd(), 10*BlockBytes, BlockBytes, extent{})
	if q.Submit(); !thaw.Stop() {
		t.Error("Submit waited for the disk")
	}
	disk.Thaw()
	drain(q, 1, func(_ extent, data []byte, err error) {
		if !errors.Is(err, syscall.EAGAIN) && !bytes.Equal(data, block) {
			t.Errorf("read %d bytes, %v", len(data), err)
		}
	})
}
