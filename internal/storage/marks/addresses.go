package marks

import (
	"os"
	"slices"
	"strings"
)

// NoteAddresses adds to those that a node's files have listed on this machine, and returns them all. They are
// kept beside its roster. With an error it returns them too, but the next start will not know of the new ones.
func NoteAddresses(folder, identity string, listed []string) ([]string, error) {
	path, err := notePath("addresses", folder, identity)
	if err != nil {
		return listed, err
	}
	saved, _ := os.ReadFile(path)
	known := strings.Fields(string(saved))
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, listed))))
	if slices.Equal(all, known) {
		return all, nil
	}
	if err := CheckNotes(folder); err != nil {
		return all, err
	}
	return all, writeNote(path, []byte(strings.Join(all, "\n")))
}
