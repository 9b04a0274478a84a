package server

import (
	"context"
	"time"
)

// A Scratch is no longer used.
type Scratch struct {
	Dir            string
	HasRoom, Hangs func() bool
	Patience       time.Duration
}

const restlessPolls = 0

func (s *Server) awaitFragile(ctx context.Context, _ int) { s.settleTransactions(ctx) }
func (s *Server) dismissWhenDrained()                     { s.partWhenDrained() }
