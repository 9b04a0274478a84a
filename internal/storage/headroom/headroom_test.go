package headroom

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFillingDiskPassesEveryLevel(t *testing.T) {
	for _, diskBytes := range []int64{1 << 30, 500 << 30} {
		var levels []Level
		usedAt := map[Level]int64{}
		for used, level := int64(0), Ample; used <= diskBytes; used += 1 << 20 {
			u := Usage{FreeBytes: diskBytes - used, StoredBytes: used, ShardBytes: used / 12}
			if level = u.levelAfter(level); !slices.Contains(levels, level) {
				levels, usedAt[level] = append(levels, level), used
			}
		}
		if !slices.Equal(levels, []Level{Ample, Low, Tight, Full, Overdrawn, Critical, Exhausted}) {
			t.Errorf("a disk of %d bytes went through %v", diskBytes, levels)
		}
		if usedAt[Full]-usedAt[Low] < diskBytes/7 || usedAt[Full] < diskBytes*2/3 {
			t.Errorf("a disk of %d bytes reached the levels at %v", diskBytes, usedAt)
		}
	}
}

func TestALevelOutlastsASmallGain(t *testing.T) {
	u := Usage{DirtyBytes: 1 << 30}
	u.FreeBytes = u.ReserveBytes() + 1
	if got := []Level{u.levelAfter(Ample), u.levelAfter(Full), u.levelAfter(Exhausted)}; !slices.Equal(got, []Level{Tight, Full, Full}) {
		t.Errorf("just above the reserve, the levels are %v", got)
	}
	if u.FreeBytes += slackBytes; u.levelAfter(Full) != Tight {
		t.Error("the disk stays full")
	}
}

// A volumesFS has a volume for each folder.
type volumesFS struct {
	vfs.FS
	free map[string]uint64
}

func (fs volumesFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.free[path], TotalBytes: 1 << 40}, nil
}

func TestEveryVolumeIsMeasured(t *testing.T) {
	const plenty, little = 100 << 30, 200 << 20
	stored := Usage{StoredBytes: 100 << 30, ShardBytes: 10 << 30}
	for _, c := range []struct {
		node, store, log uint64
		level            Level
		shortest         string
	}{
		{plenty, plenty, plenty, Ample, "store"},
		{plenty, 10 << 30, plenty, Overdrawn, "store"},
		{plenty, plenty, little, Full, "log"},
		{little, plenty, plenty, Full, "node"},
		{2 << 30, plenty, 1 << 30, Ample, "log"}, // they need no room for merges
	} {
		disk := NewDisk(volumesFS{free: map[string]uint64{"node": c.node, "store": c.store, "log": c.log}}, Folders{"node", "store", "log"}, nil)
		if disk.Measure(stored); disk.Level() != c.level || disk.Usage().Folder != c.shortest || disk.MergeBytes() != int64(c.store)-floorBytes {
			t.Errorf("%+v gave the level %d, %+v, and %d bytes for merges", c, disk.Level(), disk.Usage(), disk.MergeBytes())
		}
	}
}

// A quotaFS takes only so many more bytes, and writes in part what does not fit.
type quotaFS struct {
	vfs.FS
	left *atomic.Int64
}

type quotaFile struct {
	vfs.File
	left *atomic.Int64
}

func (fs quotaFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return quotaFile{file, fs.left}, err
}

func (f quotaFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(slices.Clone(p[:min(int64(len(p)), f.left.Load())]))
	if f.left.Add(-int64(n)); n < len(p) {
		err = syscall.EDQUOT
	}
	return n, err
}

func TestAWriteWaitsForRoom(t *testing.T) {
	fs, waits, ended := quotaFS{vfs.NewMem(), new(atomic.Int64)}, make(chan error), make(chan error)
	disk := NewDisk(fs, Folders{}, func(err error) { waits <- err })
	file, err := disk.FS().Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	write := func(text string) {
		go func() {
			_, err := file.Write([]byte(text))
			ended <- err
		}()
		if cause := <-waits; !NoRoom(cause) || disk.Level() != Exhausted {
			t.Errorf("the level is %d while a write waits on %v", disk.Level(), cause)
		}
	}
	fs.left.Store(4)
	write("homestead")
	fs.left.Store(5)
	if err := <-ended; err != nil || disk.Level() != Ample {
		t.Errorf("with room again, the write gave %v, and the level is %d", err, disk.Level())
	}
	write("!")
	if disk.GiveUp(); !errors.Is(<-ended, syscall.EDQUOT) {
		t.Error("a write that gave up did not say why")
	}
	if file, err = fs.Open("file"); err != nil {
		t.Fatal(err)
	}
	if text, err := io.ReadAll(file); string(text) != "homestead" {
		t.Errorf("the file holds %q, %v", text, err)
	}
}

// mounted is in memory, but one folder of it seems to be on the device of a real one.
type mounted struct {
	vfs.FS
	folder, like string
}

func (m mounted) Stat(name string) (vfs.FileInfo, error) {
	if name == m.folder {
		return vfs.Default.Stat(m.like)
	}
	return m.FS.Stat(name)
}

func TestTheBallastIsOnTheStoresVolume(t *testing.T) {
	folders := Folders{Node: "node", Store: "node/store", Log: "node/log"}
	for mount, want := range map[string]string{folders.Store: "node/store/.ballast", folders.Log: "node/ballast"} {
		fs := mounted{vfs.NewMem(), mount, t.TempDir()}
		if err := fs.MkdirAll(folders.Store, 0o700); err != nil {
			t.Fatal(err)
		}
		NewDisk(fs, folders, nil).TakeBallast()
		if info, err := fs.Stat(want); err != nil || info.Size() != ballastBytes {
			t.Errorf("with a volume at %s, %s is not the ballast (%v)", mount, want, err)
		}
	}
}
