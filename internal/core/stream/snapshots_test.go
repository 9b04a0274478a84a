package stream

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/snapshot"
)

// A slowEnv does background work at once, and leaves it to the test to say when that has ended.
type slowEnv struct {
	Env
	ends []func()
}

func (*slowEnv) Now() time.Duration { return 0 }

func (e *slowEnv) Background(work, done func()) {
	work()
	e.ends = append(e.ends, done)
}

type trustedReplica struct{ Replica }

func (trustedReplica) Doubted() bool { return false }

type oneChunk struct{ snapshot.Source }

func (oneChunk) Chunk([]byte, int) (effects, next []byte, err error) { return []byte("data"), nil, nil }
func (oneChunk) Close()                                              {}

// A replica that has been outvoted is trusted again once it has a copy. What it read before that is not.
func TestAChunkIsNotGivenOnceItsDataHasBeenReplaced(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		env := new(slowEnv)
		s := NewServer(nil, 1, env, trustedReplica{})
		s.snapshots = []*openSnapshot{{Source: oneChunk{}, id: 1}}
		var got *Response
		s.chunk(&Request{Op: Chunk, Snapshot: 1}, func(r *Response) { got = r })
		if replaced {
			s.Withdraw()
		}
		env.ends[0]()
		if given := len(got.Effects) > 0; given == replaced || (got.Failure == Gap) != replaced {
			t.Errorf("replaced %v: got %+v", replaced, got)
		}
	}
}
