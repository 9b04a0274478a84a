package command

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/restores"
)

func TestOnlyARestoreErasesANameThatNoKeyCanHave(t *testing.T) {
	h, name := newHome(t), strings.Repeat("n", engine.MaxKeyBytes+1)
	h.enter([]byte(name))
	if h.check("hs.erase "+name, "-"+string(engine.ErrKeyTooLong)); len(h.effects) > 0 {
		t.Errorf("it wrote %d bytes", len(h.effects))
	}
	h.expect(program(Atomic, "hs.load "+name+" 0 0 "+restores.LoadExpect+" -; hs.load "+name+" 0 0 "+restores.LoadClear+" *; hs.erase "+name), "*3 +OK :0 :0")
	h.enter([]byte(name[1:]))
	h.check("hs.erase "+name[1:], ":0")
}
