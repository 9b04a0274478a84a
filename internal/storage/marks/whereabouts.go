package marks

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/sys/mountpoint"
)

const whereaboutsLayout = "folder %q\nvolume %q\nimprint %x\n"

// Whereabouts say where a node last had its data on this machine. Unlike a roster, they are found without the folder's path.
type Whereabouts struct {
	// Folder is empty if the machine has no note.
	Folder string
	// Volume is where the folder's file system was mounted.
	Volume string
	// Note is the file that says so.
	Note string
	// imprint is that of what was mounted. A bind mount, as in a container, is there even if the disk beneath it is not.
	imprint uint64
}

func whereaboutsPath(identity string) (string, error) { return notePath("whereabouts", "/", identity) }

// NoteWhereabouts notes that a folder has the data of the node with some identity.
func NoteWhereabouts(folder, identity string) error {
	path, err := whereaboutsPath(identity)
	if err == nil {
		err = CheckNotes(folder)
	}
	if err == nil {
		folder, err = filepath.Abs(folder)
	}
	if err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	if err != nil {
		return err
	}
	volume := mountpoint.Of(folder)
	imprint, err := ImprintOf(volume)
	if err != nil || LastWhereabouts(identity) == (Whereabouts{folder, volume, path, imprint}) {
		return err
	}
	return writeNote(path, fmt.Appendf(nil, whereaboutsLayout, folder, volume, imprint))
}

// LastWhereabouts returns those of the node with some identity.
func LastWhereabouts(identity string) (w Whereabouts) {
	w.Note, _ = whereaboutsPath(identity) // without one, there is nothing to read
	saved, _ := os.ReadFile(w.Note)
	if _, err := fmt.Sscanf(string(saved), whereaboutsLayout, &w.Folder, &w.Volume, &w.imprint); err != nil {
		return Whereabouts{}
	}
	return w
}

// Unmounted reports whether the folder's volume is no longer mounted where it was.
func (w Whereabouts) Unmounted() bool {
	imprint, _ := ImprintOf(w.Volume) // or else nothing is there
	return w.Volume != "" && (!mountpoint.Is(w.Volume) || imprint != w.imprint)
}
