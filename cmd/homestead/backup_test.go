package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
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

func TestEncryptionAndTheMomentToReplaceWithMustBeChosen(t *testing.T) {
	url, key := "file://"+t.TempDir(), filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(key, []byte(strings.Repeat("7", 64)), 0o600); err != nil {
		t.Fatal(err)
	}
	noNode := httptest.NewServer(http.NotFoundHandler())
	defer noNode.Close()
	for _, try := range []struct {
		words []string
		want  string
	}{
		{[]string{"backup", "create", "--to", url}, "give either --key-file"},
		{[]string{"backup", "create", "--to", url, "--no-encrypt", "--key-file", key}, "give either --key-file"},
		{[]string{"restore", "--from", url, "--partition", "ann", "--replace"}, "--replace needs --at"},
	} {
		root := newRootCommand()
		root.SetArgs(append(try.words, "--addr", noNode.Listener.Addr().String()))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), try.want) {
			t.Errorf("%q gives %v", try.words, err)
		}
	}
}
