package archive

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

var pinning = flag.Bool("pin", false, "write this format's backup into testdata")

// TestEveryFormatsBackupIsRead keeps old backups readable. Never rewrite one of a released format.
func TestEveryFormatsBackupIsRead(t *testing.T) {
	key := bytes.Repeat([]byte{7}, KeyBytes)
	if *pinning {
		s, dir := newShard(t, key), fmt.Sprint("testdata/format", wire.Newest)
		s.write(0, "", "SET", "cart:{ann}", "kettle")
		s.write(1, "", "SET", "cart:{eve}", "secret")
		s.write(1, "", "HS.ERASE", "{eve}")
		g := s.copy()
		s.write(0, "o-1", "APPEND", "cart:{ann}", " and lamp")
		s.flush(g)
		s.check(os.RemoveAll(dir))
		s.check(os.CopyFS(dir, os.DirFS(s.dir)))
	}
	for format := wire.Version(6); format <= wire.Newest; format++ {
		a, err := Open(t.Context(), bucket.Folder(filepath.Join("testdata", fmt.Sprint("format", format))), key)
		if err != nil {
			t.Fatalf("format %d: %v; a new format's backup is written by -pin", format, err)
		}
		var banks Banks
		var got string
		err = a.EndOf(must(a.Newest(t.Context(), 0, Forever))).Each(t.Context(), 0, func(p *Partition) error {
			return command.Entries(must(banks.Load(p)), p.Name, 0, func(e *rdb.Entry) error {
				got += fmt.Sprintf("%s=%s;", e.Key, e.Text)
				return nil
			})
		})
		if err != nil || got != "cart:{ann}=kettle and lamp;" {
			t.Errorf("format %d has %q (%v)", format, got, err)
		}
	}
}
