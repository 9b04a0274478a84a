package budget

import "testing"

func TestOnlyOthersBytesStopABufferGrowing(t *testing.T) {
	const limit = 1 << 20
	b := New(limit)
	var first, second Account
	if !first.Grow(b, limit) || !first.Grow(b, 2*limit) || !b.Overrun() {
		t.Fatalf("a lone buffer stopped at %d bytes", b.Used())
	}
	if !second.Grow(b, AllowanceBytes) || second.Grow(b, AllowanceBytes+1) {
		t.Error("another did not stop at its allowance")
	}
	first.Settle(b, 0)
	if second.Settle(b, AllowanceBytes-1); b.Used() != 0 {
		t.Errorf("%d bytes are still charged", b.Used())
	}
}

func TestWaitersAreWokenInTurnOnceThereIsRoom(t *testing.T) {
	b, woken := New(4*AllowanceBytes), ""
	var hog Account
	hog.Settle(b, 6*AllowanceBytes)
	first, second := b.Await(func() { woken += "1" }), b.Await(func() { woken += "2" })
	hog.Settle(b, 4*AllowanceBytes)
	hog.Settle(b, 3*AllowanceBytes)
	first.Leave()
	second.Leave()
	if hog.Settle(b, 0); woken != "12" {
		t.Errorf("it woke %q", woken)
	}
}
