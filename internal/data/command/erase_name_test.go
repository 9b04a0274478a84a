package command

import (
	"strings"
	"testing"
)

func TestOnlyARestoreErasesANameThatNoKeyCanHave(t *testing.T) {
	h, name := newHome(t), strings.Repeat("n", MaxKeyBytes+1)
	h.enter([]byte(name))
	if h.check("hs.erase "+name, "-"+string(errKeyTooLong)); len(h.effects) > 0 {
		t.Errorf("it wrote %d bytes", len(h.effects))
	}
	h.expect(program(Atomic, "hs.load "+name+" 0 0 "+LoadExpect+" -; hs.load "+name+" 0 0 "+LoadClear+" *; hs.erase "+name), "*3 +OK :0 :0")
	h.enter([]byte(name[1:]))
	h.check("hs.erase "+name[1:], ":0")
}
