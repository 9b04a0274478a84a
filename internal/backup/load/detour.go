package load

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// After detourAfter without a way to a region, or from it to the others, commands take the detour for detourTime.
	detourAfter, detourTime = 3 * time.Second, 30 * time.Second
	// silenceTime is how long one attempt waits for its answers, if there is another way.
	silenceTime = 10 * time.Second
	cutOff      = "this region is cut off from the others"
)

type detour struct {
	by    *Server
	until atomic.Pointer[time.Time]
}

// FallBackOn has Run use another region of a Homestead while this one is down or cut off. It must precede any Run.
func (s *Server) FallBackOn(other *Server) { s.detour.by = other }

// way returns the server that commands are to be sent to.
func (s *Server) way() *Server {
	if until := s.detour.until.Load(); until != nil && time.Now().Before(*until) {
		return s.detour.by
	}
	return s
}

func (d *detour) note(failure error, since time.Time) {
	answered := errors.As(failure, new(redis.Error)) && !strings.Contains(failure.Error(), cutOff)
	if d.by != nil && !answered && time.Since(since) > detourAfter {
		d.until.Store(new(time.Now().Add(detourTime)))
	}
}

// attempt sends a pipeline. Each reply has its own error.
func (d *detour) attempt(ctx context.Context, pipe redis.Pipeliner) {
	if d.by == nil {
		_, _ = pipe.Exec(ctx)
		return
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, silenceTime)
	defer cancel()
	if _, err := pipe.Exec(ctx); err != nil {
		d.note(err, began)
	}
}
