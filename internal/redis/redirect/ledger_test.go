package redirect

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestARedirectThatWasPassedOutlastsItsClientsPause(t *testing.T) {
	var l Ledger
	words := [][]byte{[]byte("SET"), []byte("k"), []byte("first")}
	id := l.Add(7, words, 0).ID
	l.Advance(id, topology.Passed, 0)
	if _, found := Find(l.Report(6*Memory).Redirects, 7, words); !found || l.Advance(id, topology.Arrived, 6*Memory).State != topology.Passed {
		t.Error("it would run behind the later requests")
	}
	if len(l.Report(passedMemory).Redirects) > 0 {
		t.Error("it is never forgotten")
	}
}

func TestACopyEndsForGood(t *testing.T) {
	var old, next Ledger
	words := [][]byte{[]byte("GET"), []byte("k")}
	away := old.Add(7, words, 0)
	passed := old.Advance(away.ID, topology.Passed, 0)
	if next.Note(away, 0); !next.Expects(7) || next.Expects(8) || len(next.Report(0).Redirects) > 0 {
		t.Error("the copy is not expected in just its slot, or is reported")
	}
	next.Note(passed, 0)
	next.Note(away, 0) // a late notice
	if next.Expire(6 * Memory); next.Expects(7) || next.FindPassed(7, words) != away.ID || next.FindPassed(7, words[:1]) != 0 {
		t.Error("it is not known as passed")
	}
	next.Advance(away.ID, topology.Answered, 6*Memory)
	if next.Note(passed, 6*Memory); next.HasCopy(7) {
		t.Error("an older report has brought it back")
	}
	next.Note(old.Add(7, words, 0), 6*Memory)
	if next.Expire(7 * Memory); next.HasCopy(7) {
		t.Error("one that was never sent again is kept")
	}
}
