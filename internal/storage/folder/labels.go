package folder

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/wal"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A folder's store and its log may each be a volume, and neither means anything without the other.
// So both have a label: a file that is named after the folder's id, and says whose data it is, and
// of which founding. A backup that is copied over a part adds a label, and takes none away.
//
// The log's label commits a new id. Until then the store's has a suffix, and counts for nothing.
//
// An earlier release wrote no labels, and could leave either part empty. That part may also be a
// volume that is not mounted, so the other notes that it was alone, and lets it come back.
// If both are empty, the folder itself notes that.
const (
	labelPrefix   = "label-"
	pendingSuffix = ".new"
	aloneSuffix   = ".alone"
	wholeFolder   = "."
	labelLayout   = "founding %016x\nchecksum %08x\n" // after the identity
)

// A folderID tells a node's folder from those that it had before, and from those that it will have.
type folderID uint64

func (id folderID) label() string { return fmt.Sprintf("%s%016x", labelPrefix, uint64(id)) }

func newFolderID() folderID { return folderID(rand.Uint64() | 1) }

// A Mismatch is a folder whose parts do not belong together. It says what the node is waiting for.
type Mismatch string

func (m Mismatch) Error() string { return "the node would wait for " + string(m) }

func mismatchf(format string, args ...any) Mismatch {
	return Mismatch(fmt.Sprintf(format, args...) + ": mount or put back its own, and it goes on by itself; if that is gone for good, empty the whole folder")
}

// A part is a folder's store or its log.
type part struct {
	path   string
	labels []string
	data   []string // the names of all else, but for what a file system keeps for itself
}

func readPart(dir, name string) (p part, err error) {
	p.path = filepath.Join(dir, name)
	entries, err := os.ReadDir(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return p, nil
	}
	for _, e := range entries {
		if name := e.Name(); strings.HasPrefix(name, labelPrefix) {
			p.labels = append(p.labels, name)
		} else if name != "lost+found" && !strings.HasPrefix(name, ".") {
			p.data = append(p.data, name)
		}
	}
	return p, err
}

// ids returns those of its labels that have a suffix, which may be none.
func (p part) ids(suffix string) (ids []folderID) {
	for _, name := range p.labels {
		var id folderID
		if _, err := fmt.Sscanf(name, labelPrefix+"%016x", &id); err == nil && name == id.label()+suffix {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p part) empty() bool { return len(p.data) == 0 && len(p.ids("")) == 0 }

// used reports whether it has shards, tables or segments, all of which are named by numbers.
func (p part) used() bool {
	return slices.ContainsFunc(p.data, func(name string) bool { return '0' <= name[0] && name[0] <= '9' })
}

func encodeLabel(identity string, of founding.ID) string {
	return identity + fmt.Sprintf(labelLayout, uint64(of), crc32.ChecksumIEEE([]byte(identity+of.String())))
}

// readLabel returns no identity for one that is damaged, whose name still tells its folder.
func readLabel(path string) (identity string, of founding.ID, err error) {
	data, err := os.ReadFile(path)
	if err != nil && !directio.Unreadable(err) {
		return "", 0, err
	}
	start := strings.LastIndex(string(data), "\nfounding ") + 1
	identity = string(data[:start])
	if _, err := fmt.Sscanf(string(data[start:]), labelLayout, &of, new(uint32)); err != nil || encodeLabel(identity, of) != string(data) {
		return "", 0, nil
	}
	return identity, of, nil
}

// checkParts makes sure that the store and the log are each other's, and the node's, and notes
// what their labels say. older says that an earlier release wrote the folder's identity.
func (f *Folder) checkParts(older bool) error {
	whole, unreadWhole := readPart(f.Dir, wholeFolder)
	older = older || len(whole.ids(aloneSuffix)) > 0
	store, unreadStore := readPart(f.Dir, Store)
	log, unreadLog := readPart(f.Dir, Log)
	if err := cmp.Or(unreadWhole, unreadStore, unreadLog, f.readLabels(store), f.readLabels(log)); err != nil {
		return err
	}
	f.HasData = store.used() || log.used()
	inStore, inLog := store.ids(""), log.ids("")
	shared := slices.DeleteFunc(slices.Concat(inStore, store.ids(pendingSuffix)), func(id folderID) bool { return !slices.Contains(inLog, id) })
	switch {
	case len(shared) > 0:
		if len(inStore) <= 1 && len(inLog) == 1 { // or else it is a mixture, and so a new folder
			f.id = shared[0]
		}
		if len(store.ids(aloneSuffix)) > 0 {
			f.alone = Store
		}
		return nil
	case store.empty() && log.empty():
		if older {
			f.alone = wholeFolder
		}
		return nil
	case store.awaits(log) || log.awaits(store):
		return nil
	case (older || !f.claimed) && len(inStore)+len(inLog) == 0 && !lacksStore(store, log):
		if log.empty() {
			f.alone = Store
		} else if store.empty() {
			f.alone = Log
		}
		return nil
	case store.empty():
		return mismatchf("its store, as %s is empty beside a log", store.path)
	case log.empty():
		return mismatchf("its log, as %s is empty beside a store", log.path)
	default:
		return mismatchf("its own store and log, as the labels in %s and %s do not show them to be one folder's", store.path, log.path)
	}
}

// lacksStore judges an earlier release's folder, whose store was empty until its first checkpoint.
func lacksStore(store, log part) bool {
	_, err := os.Stat(store.path + ".old") // where v0.4.0 moved it, to convert it
	return err != nil && store.empty() && wal.FirstSegment(log.data) > 1
}

// awaits reports whether another part may be the one that was empty when this one was first labelled.
func (p part) awaits(other part) bool {
	return len(p.ids(aloneSuffix)) > 0 && len(other.ids("")) == 0 && !other.empty()
}

func (f *Folder) readLabels(p part) error {
	for _, name := range p.labels {
		identity, of, err := readLabel(filepath.Join(p.path, name))
		switch {
		case err != nil:
			return err
		case identity != "" && identity != f.identity:
			return mismatchf("its own %s, as %s holds the data of %q", filepath.Base(p.path), p.path, identity)
		case of != 0 && f.Founding != 0 && of != f.Founding && f.Restoring == 0:
			return mismatchf("its own %s, as %s holds data of the founding %v, and the rest is of %v", filepath.Base(p.path), p.path, of, f.Founding)
		}
		f.Founding = cmp.Or(f.Founding, of)
	}
	return nil
}

// label leaves each part with one label. It goes on from wherever a crash left it.
func (f *Folder) label(of founding.ID) error {
	text, name := encodeLabel(f.identity, of), f.id.label()
	has := func(path string) bool {
		found, _ := os.ReadFile(path) // or else it is written again
		return string(found) == text
	}
	write := func(path string) error {
		if has(path) {
			return nil
		}
		return writeFile(path, text)
	}
	inStore, inLog := filepath.Join(f.Dir, Store, name), filepath.Join(f.Dir, Log, name)
	steps := []string{inStore + pendingSuffix, inLog, inStore}
	if has(inStore) {
		steps = []string{inLog}
	}
	if f.alone != "" {
		steps = slices.Insert(steps, 0, filepath.Join(f.Dir, f.alone, name+aloneSuffix))
	}
	for _, path := range steps {
		if err := write(path); err != nil {
			return err
		}
	}
	return errors.Join(f.removeOtherLabels(Store), f.removeOtherLabels(Log), f.removeOtherLabels(wholeFolder))
}

func (f *Folder) removeOtherLabels(name string) error {
	p, err := readPart(f.Dir, name)
	for _, label := range p.labels {
		if strings.TrimSuffix(label, aloneSuffix) != f.id.label() {
			err = errors.Join(err, removeFile(filepath.Join(p.path, label)))
		}
	}
	return err
}
