package transport

import (
	"context"
	"errors"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// refusalLife is many tries at dialling.
const refusalLife = 3 * time.Second

// A refusal is a handshake that failed with a peer that did answer.
type refusal struct {
	err error
	at  time.Duration
}

func (t *Transport) noteRefusal(err error) {
	if !errors.Is(err, context.DeadlineExceeded) {
		t.refusal.Store(&refusal{err, poll.Now()})
	}
}

// Refusal says why a peer that this process has just dialled and reached is not connected, if any.
func (t *Transport) Refusal() error {
	if r := t.refusal.Load(); r != nil && poll.Now()-r.at < refusalLife {
		return r.err
	}
	return nil
}
