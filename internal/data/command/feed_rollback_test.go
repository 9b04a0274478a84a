package command

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/data/event"
)

// The source goes back to old disks, which have not heard of its latest epochs.
func TestAStreamTakesANewHistoryThatBeginsJustBelowItsCursor(t *testing.T) {
	given := lanepos.Point{Epoch: 1 << 20, Term: 5, Position: 1000}
	for name, resumed := range map[string]lanepos.Point{
		"an earlier epoch":    {Epoch: given.Epoch - 8, Term: 5, Position: 2000},
		"an earlier term":     {Epoch: given.Epoch, Term: 4, Position: 2000},
		"an earlier position": {Epoch: given.Epoch, Term: 5, Position: 10},
	} {
		h := newFedHome(t)
		deliver := func() int {
			h.do("set {p}a 1")
			b := h.batch()
			b.After = event.Cursor{}
			h.onStream(event.Append, event.Encode(b))
			return len(h.news())
		}
		h.cursor[0] = given
		deliver()
		h.cursor[0] = resumed
		h.onStream(event.Interrupt, event.Encode(&event.Batch{End: h.cursor}))
		if deliver() != 1 {
			t.Errorf("with %s, the stream has passed over a change", name)
		}
	}
}

func TestAnOrderThatGaveUpNoChangeRepeatsNone(t *testing.T) {
	h := newFedHome(t)
	h.do("set {p}a 1")
	batch := h.batch()
	h.onStream(event.Append, event.Encode(batch))
	h.onStream(event.Interrupt, event.Encode(&event.Batch{End: h.cursor, Rollback: 7}))
	batch.Rollback = 7
	h.onStream(event.Append, event.Encode(batch))
	h.stream.check("xlen feed:{f:0}", ":1")
}

// The stream's own shard has gone back to before the source's order, so it has lost that interruption.
func TestAStreamThatMissedAnOrderTakesTheNewHistory(t *testing.T) {
	h := newFedHome(t)
	h.cursor[0].Epoch = 1 << 20
	for rollback := range lanepos.Date(2) {
		h.do("set {p}a 1")
		b := h.batch()
		b.After, b.Rollback = event.Cursor{}, rollback
		for range 2 {
			h.onStream(event.Append, event.Encode(b))
		}
		h.cursor[0].Epoch -= 8
	}
	h.stream.check("xlen feed:{f:0}", ":2")
}

func TestAGroupThatIsYoungerThanRestoredFoldersResumesWithAGap(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	s.env.Founding++
	h.relay(program(Single, "set {p}a 1"))
	s.expect(program(Multi, "xgroup create feed:{f:0} young 0 resume; xgroup create feed:{f:0} new 0"), "*2 +OK +OK")
	s.check("xreadgroup group young c streams feed:{f:0} >", "-GAP …")
	s.check("xgroup setid feed:{f:0} young 0", "+OK")
	for _, name := range []string{"young", "new"} {
		s.check("xreadgroup group "+name+" c streams feed:{f:0} >", "*1 …")
	}
}

func TestAGroupThatAnOrderHasUndoneResumesWithAGap(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	h.onStream(event.Interrupt, event.Encode(&event.Batch{Rollback: 7}))
	h.relay(program(Single, "set {p}a 1"))
	s.check("xgroup create feed:{f:0} young 0 resume", "+OK")
	s.check("xreadgroup group young c streams feed:{f:0} >", "-GAP …")
}
