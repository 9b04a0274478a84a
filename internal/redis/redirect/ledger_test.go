package redirect

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestARedirectThatWasPassedOutlastsItsClientsPause(t *testing.T) {
	var l Ledger
	words := [][]byte{[]byte("SET"), []byte("k"), []byte("first")}
	id := l.Add(7, words, 0)
	l.Advance(id, topology.Passed, 0)
	if _, found := Find(l.Report(6*Memory).Redirects, 7, words); !found || l.Advance(id, topology.Arrived, 6*Memory).State != topology.Passed {
		t.Error("it would run behind the later requests")
	}
	if len(l.Report(passedMemory).Redirects) > 0 {
		t.Error("it is never forgotten")
	}
}
