package wait

import (
	"testing"
	"time"
)

type fixture struct {
	List[rune]
	waiters map[rune]*Waiter[rune]
}

func (f *fixture) add(name rune, event *Event[rune], until time.Duration) {
	if f.waiters == nil {
		f.waiters = make(map[rune]*Waiter[rune])
	}
	if f.waiters[name] == nil {
		f.waiters[name] = &Waiter[rune]{Value: name}
	}
	f.Add(f.waiters[name], event, until)
}

func (f *fixture) expect(t *testing.T, want string) {
	t.Helper()
	got := ""
	for f.HasReady() {
		got += string(f.Next())
	}
	if got != want {
		t.Errorf("%q were ready, want %q", got, want)
	}
}

func TestEventWakesOnlyItsOwnWaitersInOrder(t *testing.T) {
	var f fixture
	var rain, sun Event[rune]
	f.add('a', &rain, 9)
	f.add('b', &sun, 8)
	f.add('c', &rain, 7)
	f.expect(t, "")
	f.Wake(&rain)
	f.expect(t, "ac")
	f.WakeDue(9)
	f.expect(t, "b")
	if f.Wake(&sun); sun.Awaited() || f.HasReady() {
		t.Error("a waiter was woken twice")
	}
}

func TestTimeWakesTheEarliestFirst(t *testing.T) {
	var f fixture
	for i, until := range []time.Duration{5, 3, 9, 1, 7} {
		f.add('a'+rune(i), nil, until)
	}
	f.WakeDue(5)
	f.expect(t, "dba")
	f.WakeAll()
	f.expect(t, "ec")
}

func TestWaiterHasOnePlaceAtATime(t *testing.T) {
	var f fixture
	var rain, sun Event[rune]
	f.add('a', &rain, 1)
	f.add('b', &rain, 1)
	f.add('c', &rain, 1)
	f.add('a', &sun, 5)
	f.Remove(f.waiters['b'])
	f.Wake(&rain)
	f.Ready(f.waiters['c'])
	f.WakeDue(4)
	f.expect(t, "c")
	f.Wake(&sun)
	f.Remove(f.waiters['a'])
	f.WakeAll()
	f.expect(t, "")
}
