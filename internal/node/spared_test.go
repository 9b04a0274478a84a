package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/marks"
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
