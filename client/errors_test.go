package client

import (
	"errors"
	"testing"
)

// The first attempt may still be on its way, and find room.
func TestFullDisksSettleNoEarlierAttempt(t *testing.T) {
	node := &script{replies: []string{hangUp, "-DISKFULL the disks of west are nearly full\r\n"}}
	_, err := connect(t, fakeRegion(t, "west", node.answer)).Session("").Write(t.Context(), "k", increment)
	if _, unknown := errors.AsType[*UnknownError](err); !unknown || errors.Is(err, ErrDiskFull) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAWholeCodeGivesATypedError(t *testing.T) {
	if err := typed(storedError("ERASED_CART from a script")); errors.Is(err, ErrErased) {
		t.Errorf("got %v, which says that the write has run", err)
	}
}
