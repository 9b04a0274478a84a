package marks

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A file is a header, then the instance, and then the slots. The header begins with the
// path of its node's folder, and ends with the date at which removeOrphans found it unused,
// a sum of the address that Inherit was given, the sums of Tie, and the date of the boot as it was last reckoned.
const (
	sharedMemory  = "/dev/shm"
	filePattern   = "homestead-%s.marks"
	headerBytes   = 4096
	bootOffset    = headerBytes - wordBytes
	sumsOffset    = bootOffset - sumsBytes
	addressOffset = sumsOffset - wordBytes
	unusedOffset  = addressOffset - wordBytes
)

// syncData has each write to a file be durable, though not its date.
const syncData = syscall.O_DSYNC

// maxGap is less than it takes to revert a machine to a snapshot.
const maxGap = time.Second

const (
	// orphanTime is longer than a container takes to restart.
	orphanTime = time.Hour
	// A starting node tries its table's lock so many times, a millisecond apart, as a neighbour may be looking at it.
	lockTries = 500
)

// bootDate returns the wall clock less the time since the boot. It moves when the wall
// clock is set, as it must be once a machine has been stopped without knowing it. The
// machine may then be a snapshot of itself, with marks as old as its disk.
func bootDate() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // fails only for bad arguments
	return time.Duration(time.Now().UnixNano() - uptime.Nano())
}

// Open returns the table of the node that has some identity, and its data in some folder.
// It is empty if the clocks show that the machine's memory may have been rolled back.
func Open(folder, identity string, shards int) (*Table, error) {
	return openAsOf(bootDate(), folder, identity, shards)
}

func openAsOf(booted time.Duration, folder, identity string, shards int) (_ *Table, err error) {
	folder, err = filepath.Abs(folder)
	if err != nil {
		return nil, err
	}
	path := ownPathFor(folder, identity)
	removeOrphans(path, time.Now())
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // the mapping stays
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !ours(info) {
		return nil, fmt.Errorf("%s belongs to another user, so remove it", file.Name())
	}
	// The folder has a lock too, but two containers can each have a folder of this name,
	// and yet share their memory.
	held, err := lock(path, info)
	for try := 1; try < lockTries && errors.Is(err, syscall.EWOULDBLOCK); try++ {
		time.Sleep(time.Millisecond)
		held, err = lock(path, info)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("another process is running as this node, in %s: %w", folder, err)
	} else if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = held.Close()
		}
	}()
	if err := untieOthers(folder, identity); err != nil {
		return nil, err
	}
	size := headerBytes + wordBytes + shards*slotBytes
	// The slots of shards that a split adds are new to the table, and it keeps those that this start does not know of yet.
	if slots := int(info.Size()) - headerBytes - wordBytes; slots > 0 && slots%slotBytes == 0 {
		if _, err := file.WriteAt(make([]byte, max(0, size-int(info.Size()))), info.Size()); err != nil {
			return nil, err
		}
		size = max(size, int(info.Size()))
	} else {
		// Written out, so that a lack of memory is an error now and not a fault later.
		fresh := make([]byte, size)
		copy(fresh[:unusedOffset], folder)
		binary.NativeEndian.PutUint64(fresh[headerBytes:], newInstance())
		if _, err := file.WriteAt(fresh, 0); err != nil {
			return nil, err
		}
	}
	memory, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", file.Name(), err)
	}
	if then := time.Duration(binary.NativeEndian.Uint64(memory[bootOffset:])); then != 0 && booted-then > maxGap {
		clear(memory[headerBytes:])
		binary.NativeEndian.PutUint64(memory[headerBytes:], newInstance())
	}
	binary.NativeEndian.PutUint64(memory[bootOffset:], uint64(booted))
	clear(memory[unusedOffset:addressOffset])
	return &Table{
		Instance: binary.NativeEndian.Uint64(memory[headerBytes:]), slots: memory[headerBytes+wordBytes:], sums: memory[sumsOffset:bootOffset],
		address: memory[addressOffset:sumsOffset],
		release: func() error { return errors.Join(syscall.Munmap(memory), held.Close()) },
	}, nil
}

// lock opens a file anew, and locks it until that is closed. A lock on the descriptor that
// is mapped would last as long as the mapping, which the kernel may free only after it has
// reported the process's end, and so would refuse a prompt restart.
func lock(path string, expected fs.FileInfo) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !os.SameFile(info, expected) {
		err = fmt.Errorf("%s was replaced while it was being opened", path)
	}
	if err == nil {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}

// Forget does to a folder's marks what a reboot would.
func Forget(folder string) error {
	folder, err := filepath.Abs(folder)
	for path, of := range tables() {
		if err == nil && of == folder {
			_ = os.Remove(path) // or else another process has just done so
		}
	}
	return err
}

func pathFor(folder, identity string) string {
	sum := sha256.Sum256([]byte(folder + "\x00" + identity))
	return filepath.Join(sharedMemory, fmt.Sprintf(filePattern, fmt.Sprintf("%x", sum[:16])))
}

// ownPathFor passes over a table that another user has left, as only that user can remove it. To its
// peers, a process with another table is one on another machine.
func ownPathFor(folder, identity string) string {
	path := pathFor(folder, identity)
	if info, err := os.Lstat(path); err == nil && !ours(info) {
		return pathFor(folder, fmt.Sprint(identity, "\x00", os.Geteuid()))
	}
	return path
}

func ours(info fs.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Uid == uint32(os.Geteuid()) }

// removeOrphans frees the memory of nodes whose folders are gone. A folder that this process cannot see may be another
// container's. So another node's table goes only once it has been found unused twice, with orphanTime and no start in between.
func removeOrphans(own string, now time.Time) {
	for path, folder := range tables() {
		if _, err := os.Stat(folder); errors.Is(err, fs.ErrNotExist) {
			_ = removeIfUnused(path, path == own, now) // a table that stays does no harm
		}
	}
}

func removeIfUnused(path string, atOnce bool, now time.Time) error {
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	file, err := lock(path, info)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // shared memory has nothing to flush
	var word [wordBytes]byte
	if _, err := file.ReadAt(word[:], unusedOffset); err != nil {
		return err
	}
	switch since := int64(binary.NativeEndian.Uint64(word[:])); {
	case atOnce || since != 0 && now.Sub(time.Unix(since, 0)) > orphanTime:
		return os.Remove(path)
	case since == 0:
		_, err = file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(now.Unix())), unusedOffset)
	}
	return err
}

// untieOthers has the marks of a node's other folders stop vouching for them, as they are about to fall behind: see Table.Tie.
func untieOthers(folder, identity string) error {
	for path, other := range tables() {
		if other == folder || path != pathFor(other, identity) {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW, 0)
		if err == nil {
			_, err = file.WriteAt(make([]byte, sumsBytes), sumsOffset)
			err = errors.Join(err, file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// tables returns the folder of each of this user's tables, by the table's path.
func tables() map[string]string {
	folders := map[string]string{}
	paths, _ := filepath.Glob(filepath.Join(sharedMemory, fmt.Sprintf(filePattern, "*")))
	for _, path := range paths {
		if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() || !ours(info) {
			continue
		}
		content, _ := os.ReadFile(path)
		if folder, _, whole := bytes.Cut(content, []byte{0}); whole {
			folders[path] = string(folder)
		}
	}
	return folders
}
