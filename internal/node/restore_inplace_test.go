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

var firstRestore, secondRestore = founding.NewRestoredID(3 << 20), founding.NewRestoredID(4 << 20)

func leaveFolder(p *config.Process, of founding.ID, format wire.Version) error {
	err := cmp.Or(os.RemoveAll(p.Dir), claimFolder(p.Dir, p.Cluster, p.Self))
	f, unread := folder.Check(p.Dir, p.Cluster, p.Self)
	f.Founding = of
	return cmp.Or(err, unread, f.Claim(), f.SaveFormat(format), os.WriteFile(filepath.Join(p.Dir, logFolder, "1.log"), nil, 0o600))
}

// inFormat5 returns two nodes with such folders, and a third that has none.
func inFormat5(t *testing.T) (nodes []*config.Process) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	c := smallCluster()
	for _, self := range c.Nodes[:3] {
		nodes = append(nodes, &config.Process{Cluster: c, Self: self, Dir: filepath.Join(t.TempDir(), "folder")})
	}
	if err := errors.Join(leaveFolder(nodes[0], founding.Inherited, 5), leaveFolder(nodes[1], founding.Inherited, 5)); err != nil {
		t.Fatal(err)
	}
	return nodes
}

func expectRestoredInPlace(t *testing.T, nodes []*config.Process, given, drawn, want founding.ID) {
	t.Helper()
	if id, err := RestoreInPlace(t.Context(), nodes, given, drawn, func(*config.Process, founding.ID) {}); id != want || err != nil {
		t.Fatalf("the founding is %v, want %v: %v", id, want, err)
	}
	for _, p := range nodes[:2] {
		if saved, err := folder.ReadFounding(p.Dir); saved.ID != want || cmp.Or(err, Check(p)) != nil {
			t.Errorf("%s has the founding %v: %v", p.Self.Name, saved.ID, cmp.Or(err, Check(p)))
		}
	}
}

func TestARestoreInPlaceKeepsItsFoundingWhenItIsRunAgain(t *testing.T) {
	nodes := inFormat5(t)
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := RestoreInPlace(ctx, nodes, 0, firstRestore, func(*config.Process, founding.ID) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if err := Check(nodes[1]); err == nil || !strings.Contains(err.Error(), "homestead restore-folders --in-place") {
		t.Errorf("the check of the second folder gave %v", err)
	}
	expectRestoredInPlace(t, nodes, 0, secondRestore, firstRestore)
	expectRestoredInPlace(t, nodes, 0, secondRestore, firstRestore)
	if _, err := os.Stat(nodes[2].Dir); err == nil {
		t.Error("the third node has been given a folder")
	}
}

// One machine was not given the id, and the other's node had just heard of format 6.
func TestAGivenFoundingJoinsFoldersThatWereLeftOut(t *testing.T) {
	nodes := inFormat5(t)
	if err := errors.Join(leaveFolder(nodes[0], secondRestore, wire.Newest), leaveFolder(nodes[1], founding.Inherited, 6)); err != nil {
		t.Fatal(err)
	}
	expectRestoredInPlace(t, nodes, firstRestore, firstRestore, firstRestore)
}

func TestARestoreInPlaceThatIsRefusedChangesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		spoil     func(t *testing.T, p *config.Process) error
		given     founding.ID
		complaint string
	}{
		"upgraded":          {func(_ *testing.T, p *config.Process) error { return leaveFolder(p, founding.Inherited, 6) }, 0, "opens as it is"},
		"founded later":     {func(_ *testing.T, p *config.Process) error { return leaveFolder(p, copiedFounding, 7) }, firstRestore, "opens as it is"},
		"another founding":  {func(_ *testing.T, p *config.Process) error { return leaveFolder(p, 7, 5) }, firstRestore, "another of these folders"},
		"without its store": {func(_ *testing.T, p *config.Process) error { return os.RemoveAll(filepath.Join(p.Dir, storeFolder)) }, 0, "is empty beside a log"},
		"in use": {func(t *testing.T, p *config.Process) error {
			running, err := anchor.Drop(nil, p.Dir)
			t.Cleanup(func() { _ = running.Close() })
			return cmp.Or(err, running.Lock())
		}, 0, "another process is using it"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := inFormat5(t)
			if err := c.spoil(t, nodes[1]); err != nil {
				t.Fatal(err)
			}
			_, err := RestoreInPlace(t.Context(), nodes, c.given, firstRestore, func(*config.Process, founding.ID) {})
			first, _ := folder.Check(nodes[0].Dir, nodes[0].Cluster, nodes[0].Self)
			if err == nil || !strings.Contains(err.Error(), c.complaint) || first.Format != 5 {
				t.Errorf("it ended with %v, and the first folder is %+v", err, first)
			}
		})
	}
}
