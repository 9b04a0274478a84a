package proxy

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
)

func TestAReadInFormat7KeepsNoTargetOfTheMessageBeforeIt(t *testing.T) {
	sent := &Reads{All: []Read{{Words: [][]byte{{'k'}}, InSession: true, Cursors: call.Cursors{Target: 5}}}}
	var used Reads
	for _, format := range []wire.Version{8, 7} {
		c := format.Decoder(format.Append(nil, sent))
		if used.Code(&c); c.Err() != nil || (used.All[0].Target == 5) != (format == 8) {
			t.Errorf("in format %d it has the target %d (%v)", format, used.All[0].Target, c.Err())
		}
		used.reset()
	}
}
