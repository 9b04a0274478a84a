package server

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

func TestKeepingAPinNeedsFormat7(t *testing.T) {
	p := startRig(t, func(o *Options, _ *limits) { o.Format = func() wire.Version { return 6 } }).dial()
	p.play("HS.MOVE k east KEEPPIN -> -ERR KEEPPIN is off until the cluster's upgrade is finished…")
}
