package host

import "github.com/homestead-db/homestead/internal/base/wire"

// Format returns the version that the cluster writes in. Any goroutine may call it.
func (h *Host) Format() wire.Version { return h.format.Version() }

// Messages returns the kinds of message, whose bytes are pinned along with the records'.
func Messages() *wire.Union { return messages }
