package marks

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/founding"
)

func TestAMachineRemembersAFoundingInAnyFolder(t *testing.T) {
	m := newMachine(t)
	for _, r := range []founding.Record{{ID: 1<<63 | 16, Unfinished: true}, {ID: 1<<63 | 16}} {
		m.must(NoteFounding(t.TempDir(), "node", r))
		if own, other := LastFounding("node"), LastFounding("other"); own != r || other != (founding.Record{}) {
			t.Errorf("after %+v, the node has %+v, and another %+v", r, own, other)
		}
	}
}
