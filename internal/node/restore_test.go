package node

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/storage/folder"
)

var copiedFounding, newFounding = founding.NewID(1<<20, wire.Newest), founding.NewID(2<<20, wire.Newest)

// backedUp returns two nodes with empty folders, and a folder with a copy for each.
func backedUp(t *testing.T) (nodes []*config.Process, backup string) {
	c, backup := smallCluster(), t.TempDir()
	for _, self := range c.Nodes[:2] {
		dir := filepath.Join(backup, self.Name)
		err := claimFolder(dir, c, self)
		f, unread := folder.Check(dir, c, self)
		f.Founding = copiedFounding
		if err := cmp.Or(err, unread, f.Claim(), os.WriteFile(filepath.Join(dir, logFolder, "1.log"), []byte(self.Name), 0o600)); err != nil {
			t.Fatal(err)
		}
		nodes = append(nodes, &config.Process{Cluster: c, Self: self, Dir: filepath.Join(t.TempDir(), "folder")})
	}
	return nodes, backup
}

func TestARestoreGivesFoldersANewFounding(t *testing.T) {
	nodes, backup := backedUp(t)
	volume := t.TempDir()
	err := errors.Join(os.Mkdir(nodes[1].Dir, 0o700), os.Symlink(volume, filepath.Join(nodes[1].Dir, logFolder)), os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
	if err := cmp.Or(err, RestoreFolders(t.Context(), nodes, backup, newFounding, func(*config.Process) {})); err != nil {
		t.Fatal(err)
	}
	for _, p := range nodes {
		f, err := folder.Check(p.Dir, p.Cluster, p.Self)
		log, _ := os.ReadFile(filepath.Join(p.Dir, logFolder, "1.log"))
		if err != nil || f.Founding != newFounding || f.Format != wire.Newest || string(log) != p.Self.Name {
			t.Errorf("%s has %+v and the log %q: %v", p.Self.Name, f, log, err)
		}
		if f, err := folder.Check(filepath.Join(backup, p.Self.Name), p.Cluster, p.Self); err != nil || f.Founding != copiedFounding {
			t.Errorf("the copy is now %+v: %v", f, err)
		}
	}
}

func TestARestoreThatIsRefusedChangesNothing(t *testing.T) {
	for complaint, spoil := range map[string]func(t *testing.T, p *config.Process, copied string) error{
		"is not empty": func(_ *testing.T, p *config.Process, _ string) error { return claimFolder(p.Dir, p.Cluster, p.Self) },
		"is no copy":   func(_ *testing.T, _ *config.Process, copied string) error { return os.RemoveAll(copied) },
		"is empty beside a log": func(_ *testing.T, _ *config.Process, copied string) error {
			return os.RemoveAll(filepath.Join(copied, storeFolder))
		},
		"holds the data of": func(_ *testing.T, _ *config.Process, copied string) error {
			return cmp.Or(os.RemoveAll(copied), os.CopyFS(copied, os.DirFS(filepath.Join(copied, "../a"))))
		},
		"different foundings": func(_ *testing.T, p *config.Process, copied string) error {
			f, err := folder.Check(copied, p.Cluster, p.Self)
			f.Founding = founding.Inherited
			return cmp.Or(err, f.Claim())
		},
		"another process is using it": func(t *testing.T, _ *config.Process, copied string) error {
			running, err := anchor.Drop(nil, copied)
			t.Cleanup(func() { _ = running.Close() })
			return cmp.Or(err, running.Lock())
		},
	} {
		t.Run(complaint, func(t *testing.T) {
			nodes, backup := backedUp(t)
			if err := spoil(t, nodes[1], filepath.Join(backup, "b")); err != nil {
				t.Fatal(err)
			}
			err := RestoreFolders(t.Context(), nodes, backup, newFounding, func(*config.Process) {})
			if _, untouched := os.Stat(nodes[0].Dir); err == nil || !strings.Contains(strings.ReplaceAll(err.Error(), backup, ""), complaint) || untouched == nil {
				t.Errorf("it ended with %v, and looking for the first folder gives %v", err, untouched)
			}
		})
	}
}

func TestNoNodeStartsOnARestoreThatWasInterrupted(t *testing.T) {
	nodes, backup := backedUp(t)
	ctx, cancel := context.WithCancel(t.Context())
	if err := RestoreFolders(ctx, nodes, backup, newFounding, func(*config.Process) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if err := Check(nodes[1]); err == nil || !strings.Contains(err.Error(), "a restore that did not finish") {
		t.Errorf("the check gave %v", err)
	}
}
