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
