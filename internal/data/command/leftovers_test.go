package command

import (
	"testing"

	"github.com/homestead-db/homestead/internal/data/restores"
)

func TestIDsAndSendsAreLeftoversAndAnErasureIsNot(t *testing.T) {
	under := func(id, text string) *Program {
		p := program(Atomic, text)
		p.Once = []byte(id)
		return p
	}
	for name, try := range map[string]struct {
		programs []*Program
		left     bool
	}{
		"plain writes":             {[]*Program{program(Atomic, "set {p} 1; del {p}")}, false},
		"a key":                    {[]*Program{program(Atomic, "set {p} 1")}, true},
		"an id":                    {[]*Program{under("a", "set {p} 1; del {p}")}, true},
		"a send":                   {[]*Program{program(Atomic, "hs.send incr {q}")}, true},
		"erasures under ids":       {[]*Program{under("a", "hs.erase {p}"), under("b", "hs.erase {p}")}, false},
		"a send before an erasure": {[]*Program{program(Atomic, "hs.send incr {q}"), program(Atomic, "hs.erase {p}")}, true},
	} {
		h := newHome(t)
		for _, p := range try.programs {
			h.write(p)
		}
		for _, where := range []string{"memory", "files"} {
			snapshot := h.shard.Snapshot()
			left, err := restores.HasLeftovers(snapshot)
			if snapshot.Close(); err != nil || left != try.left {
				t.Errorf("after %s, it finds leftovers in %s: %t (%v)", name, where, left, err)
			} else if err := h.shard.Freeze(nil).Write(); err != nil {
				t.Fatal(err)
			}
		}
	}
}
