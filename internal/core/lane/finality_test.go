package lane

import (
	"testing"
	"time"
)

func TestALeaderWithoutALeaseTakesNobodysWordOnWhatIsFinal(t *testing.T) {
	s := newShard(t)
	home, partner := s.cells[0], s.cells[1]
	home.stalled = true
	home.write("early")
	s.run(50 * time.Millisecond)
	if !partner.has("early") {
		t.Fatal("the entry was not sent early")
	}
	partner.deposed, home.stalled = true, false
	s.run(500 * time.Millisecond)
	if end := home.log().Last().Position; home.log().Final != end || partner.log().Final == end {
		t.Fatalf("the home has %v, and the deposed leader %v", home.log(), partner.log())
	}
}

// A member that the partner has formed without may have the entry.
func TestARecoveryWaitsForWhatWasSentEarly(t *testing.T) {
	s := newShard(t)
	home, partner := s.cells[0], s.cells[1]
	partner.wipe()
	s.run(3 * time.Second)
	home.write("early")
	held := home.proposed
	home.proposed = nil
	s.run(50 * time.Millisecond)
	if !partner.has("early") {
		t.Fatal("the entry was not sent early")
	}
	partner.wipe()
	if s.run(500 * time.Millisecond); !partner.replicator.InDoubt() {
		t.Fatal("the partner has recovered without an entry that its home may yet commit")
	}
	home.proposed = append(held, home.proposed...)
	if s.run(time.Second); partner.replicator.InDoubt() || !partner.has("early") {
		t.Fatalf("the partner has %v", partner.log())
	}
}
