package marks

import (
	"errors"
	"os"
	"testing"
)

func TestAnotherUsersTableKeepsNoNodeFromStarting(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	folder := t.TempDir()
	theirs, err := Open(folder, "node", 1)
	if err != nil {
		t.Fatal(err)
	}
	path, instance := pathFor(folder, "node"), theirs.Instance
	t.Cleanup(func() { _, _ = os.Remove(path), Forget(folder) })
	if err := errors.Join(theirs.Close(), os.Chown(path, 65534, 65534)); err != nil {
		t.Fatal(err)
	}
	own, err := Open(folder, "node", 1)
	if err != nil || own.Instance == instance || own.Close() != nil {
		t.Fatalf("got %+v, %v", own, err)
	}
}
