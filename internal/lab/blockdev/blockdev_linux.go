package blockdev

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// Switch is the variable without which no test mounts anything.
const Switch = "HOMESTEAD_TEST_DEVICES"

// Options describe a disk.
type Options struct {
	FileSystem  string // ext4, xfs or btrfs
	SectorBytes int    // 4096 by default
}

// A Device is a disk with a file system.
type Device struct {
	*medium
	t          testing.TB
	loop, path string
}

// New formats a disk, or skips the test if the machine cannot. The test's end takes it away, so it must be
// made before whatever uses it.
func New(t testing.TB, o Options) *Device {
	t.Helper()
	if os.Getenv(Switch) == "" {
		t.Skip("it mounts file systems, so it runs only as root and with " + Switch + "=1")
	}
	d, folder := &Device{medium: newMedium(), t: t}, t.TempDir()
	fuse, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Skip("the machine has no FUSE:", err)
	}
	if err := unix.Mount("blockdev", folder, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", fuse)); err != nil {
		_ = unix.Close(fuse)
		t.Skip("the machine refuses to mount FUSE:", err)
	}
	go func() {
		d.serveFUSE(fuse)
		_ = unix.Close(fuse)
	}()
	t.Cleanup(func() { d.must(unix.Unmount(folder, unix.MNT_DETACH)) })

	sector := strconv.Itoa(cmp.Or(o.SectorBytes, blockBytes))
	if d.loop, err = run("losetup", "--find", "--show", "--sector-size", sector, folder+"/disk"); err != nil {
		t.Skip("the machine has no such loop device:", err)
	}
	t.Cleanup(func() {
		d.Thaw()
		d.unmount()
		d.run("losetup", "--detach", d.loop)
	})
	options := map[string][]string{
		"ext4": {"-b", sector, "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0"}, "xfs": {"-K", "-b", "size=" + sector}, "btrfs": {"-K"},
	}[o.FileSystem]
	if _, err := run("mkfs."+o.FileSystem, append(options, "-q", d.loop)...); err != nil {
		t.Skip("the machine cannot make that file system:", err)
	}
	trial := t.TempDir()
	if _, err := run("mount", d.loop, trial); err != nil {
		t.Skip("the machine cannot mount that file system:", err)
	}
	d.run("umount", trial)
	return d
}

// Replace mounts the disk in place of a folder that nobody is using, with a durable copy of what that holds.
func (d *Device) Replace(folder string) {
	d.t.Helper()
	d.must(os.Rename(folder, folder+".old"))
	d.must(os.Mkdir(folder, 0o700))
	d.run("mount", d.loop, folder)
	d.path = folder
	d.run("cp", "-a", folder+".old/.", folder)
	d.must(os.RemoveAll(folder + ".old"))
	d.Reboot()
}

// Reboot empties the kernel's caches of the disk, and brings back its power. Nobody may be using it.
func (d *Device) Reboot() {
	d.t.Helper()
	d.unmount()
	d.ForgetMetadata()
	d.change(func() { d.off = false })
	d.run("mount", d.loop, d.path)
}

// ForgetMetadata drops the blocks that the kernel has cached of the device itself.
func (d *Device) ForgetMetadata() { d.run("blockdev", "--flushbufs", d.loop) }

func (d *Device) unmount() {
	d.t.Helper()
	if d.path != "" {
		d.run("umount", d.path)
	}
}

func (d *Device) run(name string, args ...string) {
	d.t.Helper()
	_, err := run(name, args...)
	d.must(err)
}

// must does not end the test, which has mounts to undo.
func (d *Device) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Error(err)
	}
}

func run(name string, args ...string) (string, error) {
	output, err := exec.Command(name, args...).CombinedOutput()
	if output = bytes.TrimSpace(output); err != nil {
		return "", fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return string(output), nil
}
