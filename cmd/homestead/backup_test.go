package main

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

func TestPruningGoesByTheBackupsOwnDates(t *testing.T) {
	const day = stream.Date(24 * time.Hour)
	dir := t.TempDir()
	a, err := archive.Create(t.Context(), bucket.Folder(dir), nil, archive.Origin{Regions: []string{"west"}, Shards: 1})
	for from := day; from <= 5*day && err == nil; from += day { // so this machine's clock is decades ahead
		g := a.NewGeneration(0, from, stream.Cursor{})
		bytes, unstored := g.NewCopyWriter(nil).Close(t.Context())
		g.End.Date = from + day
		err = errors.Join(unstored, g.Finish(t.Context(), bytes))
	}
	var out strings.Builder
	root := newRootCommand()
	root.SetOut(&out)
	root.SetArgs([]string{"backup", "prune", "--from", "file://localhost" + dir, "--keep", "3d"})
	if err = errors.Join(err, root.ExecuteContext(t.Context())); err != nil || !strings.HasPrefix(out.String(), "Deleted 1 ") {
		t.Errorf("it says %q (%v)", &out, err)
	}
}
