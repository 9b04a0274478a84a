package transport

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestANodeReadsTheClustersFormatWhateverItLastSaid(t *testing.T) {
	n := &testNetwork{t: t}
	n.start(1)
	gateway := n.start(FirstGatewayID, func(o *Options) { o.Format = func() wire.Version { return wire.Newest } })
	gateway.channel(channelKey{1, Control}).reads.Store(uint32(wire.Newest - 1)) // before its upgrade
	if reads := gateway.Reads(1, Control); reads != wire.Newest {
		t.Errorf("it reads version %d", reads)
	}
}
