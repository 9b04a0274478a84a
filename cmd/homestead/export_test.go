package main

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// emptyBackup returns a folder with a backup of two shards, and no marker.
func emptyBackup(t *testing.T) (dir string) {
	dir = t.TempDir()
	a, err := archive.Create(t.Context(), bucket.Folder(dir), nil, archive.Origin{Regions: []string{"west"}, Shards: 2, Format: wire.Newest})
	if err != nil {
		t.Fatal(err)
	}
	for _, shard := range a.Topology().ShardsAfter(0) {
		g := a.NewGeneration(shard, 1, stream.Cursor{})
		bytes, err := g.NewCopyWriter(nil).Close(t.Context())
		if err = errors.Join(err, g.Finish(t.Context(), bytes)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func exportFrom(t *testing.T, dir string, args ...string) error {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(append([]string{"export", "--from", "file://" + dir}, args...))
	return root.ExecuteContext(t.Context())
}

func TestAnExportOfTheShardsEndsIsNeverResumed(t *testing.T) {
	for at, resumable := range map[string]bool{"": true, "latest": true, "2027-01-08T14:30:00Z": true, "end": false} {
		f := exportFlags{place: backupPlace{url: "file:///backups"}, at: at}
		if job := f.job(); job != "" != resumable {
			t.Errorf("with --at %q, the job's name is %q", at, job)
		}
	}
}

func TestAnExportOfChosenUsersFromSeveralShardsEndsMayBreakSends(t *testing.T) {
	err := exportFrom(t, emptyBackup(t), "--at", "end", "--partition", "a", "--partition", "b")
	if !errors.Is(err, archive.ErrBrokenSends) || !strings.Contains(err.Error(), "--break-sends") {
		t.Errorf("it gives %v", err)
	}
}
