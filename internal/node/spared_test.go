package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

// A folder that has saved no stamp takes over any silent claim.
func TestAFolderWhoseStampsCannotBeReadDoesNotPassForANewOne(t *testing.T) {
	n := &node{config: &config.Process{}, marks: marks.Private(1), logger: slog.New(slog.DiscardHandler)}
	n.config.Self.ID, n.config.Dir = 1, t.TempDir()
	if saved := n.bucketClaim().Saved; len(saved) != 0 {
		t.Errorf("a new folder has the stamps %q", saved)
	}
	if err := os.Mkdir(filepath.Join(n.config.Dir, claimFile), 0o700); err != nil { // as permissions do not stop root
		t.Fatal(err)
	}
	if len(n.bucketClaim().Saved) == 0 {
		t.Error("a clone would take over its original's claim")
	}
}

// The zero owner is that of a folder which has never been copied.
func TestAFolderWhoseOwnerCannotBeReadDoesNotPassForTheOriginal(t *testing.T) {
	n := &node{config: &config.Process{}, anchor: &anchor.Anchor{}, logger: slog.New(slog.DiscardHandler)}
	n.config.Self.ID, n.config.Dir = 1, t.TempDir()
	if owner := n.takeOwner(false); owner != (offload.Owner{}) {
		t.Errorf("a new folder has the owner %x", owner)
	}
	if drawn := n.takeOwner(true); drawn == (offload.Owner{}) || n.takeOwner(false) != drawn {
		t.Errorf("a copy does not keep the owner %x", drawn)
	}
	path := filepath.Join(n.config.Dir, ownerFile)
	if err := errors.Join(os.Remove(path), os.Mkdir(path, 0o700)); err != nil { // as permissions do not stop root
		t.Fatal(err)
	}
	if n.takeOwner(false) == (offload.Owner{}) {
		t.Error("a copy would delete its original's objects")
	}
}
