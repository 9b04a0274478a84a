package marks

import (
	"fmt"
	"os"

	"github.com/homestead-db/homestead/internal/core/founding"
)

const foundingLayout = "founding %016x, unfinished %t\n"

func foundingPath(identity string) (string, error) { return notePath("foundings", "/", identity) }

// NoteFounding notes what the node with some identity is about to save in a folder.
func NoteFounding(folder, identity string, r founding.Record) error {
	path, err := foundingPath(identity)
	if err == nil {
		err = CheckNotes(folder)
	}
	if err != nil {
		return err
	}
	return writeNote(path, fmt.Appendf(nil, foundingLayout, uint64(r.ID), r.Unfinished))
}

// LastFounding returns what was last noted for the node with some identity, or the zero record.
func LastFounding(identity string) (r founding.Record) {
	path, _ := foundingPath(identity) // without one, there is nothing to read
	saved, _ := os.ReadFile(path)
	if _, err := fmt.Sscanf(string(saved), foundingLayout, &r.ID, &r.Unfinished); err != nil {
		return founding.Record{}
	}
	return r
}
