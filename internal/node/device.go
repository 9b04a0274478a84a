package node

import (
	"errors"

	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// openDevice has the loop read history in batches, if the system can. It comes before the
// loop runs, and what it returns after that has stopped.
func (n *node) openDevice() (closeDevice func()) {
	device, err := store.NewDevice()
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			n.logger.Warn("history will be read by threads, which costs more", "error", err)
		}
		return func() {}
	}
	loaded := func(done func()) { n.loop.post(host.Task(done)) }
	if _, err := n.loop.Watch(device.Signal(), func() { device.Collect(loaded) }); err == nil {
		n.device, n.loop.afterTurn = device, device.Submit
	}
	return func() { _ = device.Close() } // it has only read
}

func (w world) LoadFromDevice(reads *store.ReadSet, done func()) bool {
	return w.device != nil && w.device.Start(reads, done)
}
