package command

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/data/restores"
)

func TestARestoresWriteIsRefusedAfterItsDeadline(t *testing.T) {
	source, h := newHome(t), newHome(t)
	source.check("set {p}k old", "+OK")
	for _, c := range []struct {
		millisLeft int64
		want       string
	}{{-1, "$-1"}, {1, "$3 old"}} {
		h.env.Fenced = true
		h.words("HS.LOAD", "p", "1", "0", restores.LoadPut, source.loadable()[0], fmt.Sprint(h.env.NowMillis+c.millisLeft))
		h.env.Fenced = false
		h.check("get {p}k", c.want)
	}
}
