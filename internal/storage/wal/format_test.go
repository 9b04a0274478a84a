package wal

import "testing"

func TestZerosAreNoRecord(t *testing.T) {
	const offset = 100
	zeros := make([]byte, 2*offset)
	h := header{salt: seedOf(0, zeros[:4]) ^ offset}
	if h.checksum(zeros[:frameHeaderBytes], offset) != 0 {
		t.Fatal("the salt does not suit the zeros")
	}
	if next := h.nextFrame(zeros, 0); next != len(zeros) {
		t.Errorf("the search found a record at %d", next)
	}
}
