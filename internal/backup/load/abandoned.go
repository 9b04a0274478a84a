package load

import (
	"context"
	"errors"
	"net"

	"github.com/redis/go-redis/v9"
)

// OnAbandoned has a function called whenever Run gives up on a connection to a cluster's node. The network
// may still deliver its commands, even after the process has ended. It must precede any Run.
func (s *Server) OnAbandoned(tell func()) {
	if s.cluster == nil {
		s.seed.AddHook(abandonHook(tell))
	} else {
		s.cluster.OnNewNode(func(node *redis.Client) { node.AddHook(abandonHook(tell)) })
	}
}

// An abandonHook sees each attempt, as the cluster's client repeats some by itself.
type abandonHook func()

func (abandonHook) DialHook(next redis.DialHook) redis.DialHook          { return next }
func (abandonHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (tell abandonHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, commands []redis.Cmder) error {
		err := next(ctx, commands)
		_, answered := errors.AsType[redis.Error](err)
		if op, _ := errors.AsType[*net.OpError](err); err != nil && !answered && (op == nil || op.Op != "dial") {
			tell()
		}
		return err
	}
}
