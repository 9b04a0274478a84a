package keycount

import "testing"

func TestACounterGivesOnlyWhatWasTrueSinceTheQuestion(t *testing.T) {
	var c Counter
	if _, ok, _ := c.Since(0); ok || !c.Begin(10) || c.Begin(11) {
		t.Fatal("a new counter must know nothing, and begin one recount")
	}
	c.Add(Count{2, 1})
	c.End(Count{Keys: 5}, nil)
	if count, ok, _ := c.Since(20); !ok || count != (Count{7, 1}) || c.Begin(21) {
		t.Fatalf("got %+v, %v: a change during the recount must count", count, ok)
	}
	c.Lose()
	if count, ok, _ := c.Since(9); !ok || count != (Count{Keys: 5}) {
		t.Fatalf("got %+v, %v: the snapshot's count will do for one who asked before it", count, ok)
	}
	if _, ok, _ := c.Since(11); ok || !c.Begin(30) {
		t.Fatal("after an unknown change, a later question needs a recount")
	}
}
