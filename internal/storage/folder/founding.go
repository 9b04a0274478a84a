package folder

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/core/founding"
)

const foundingLayout = "founding %016x, unfinished %t\n"

func encodeFounding(r founding.Record) string {
	line := fmt.Sprintf(foundingLayout, uint64(r.ID), r.Unfinished)
	return fmt.Sprintf("%schecksum %08x\n", line, crc32.ChecksumIEEE([]byte(line)))
}

func saveFounding(dir string, r founding.Record) error {
	return writeFile(filepath.Join(dir, foundingFile), encodeFounding(r))
}

// ReadFounding returns the zero record for a folder that has none.
func ReadFounding(dir string) (r founding.Record, err error) {
	data, err := os.ReadFile(filepath.Join(dir, foundingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	if _, err := fmt.Sscanf(string(data), foundingLayout, &r.ID, &r.Unfinished); err != nil || encodeFounding(r) != string(data) {
		return founding.Record{}, errors.New("the file is damaged")
	}
	return r, nil
}

// SaveFounding records one in the folder and in the labels of its parts.
func (f *Folder) SaveFounding(r founding.Record) error {
	if err := saveFounding(f.Dir, r); err != nil {
		return err
	}
	return f.label(r.ID)
}
