package host

import "github.com/homestead-db/homestead/internal/base/wire"

// Format returns the version that the cluster writes in. Any goroutine may call it.
func (h *Host) Format() wire.Version { return h.format.Version() }

// saveFormat notes in the folder that the previous release can no longer use it.
func (h *Host) saveFormat() {
	if format := h.Format(); format > max(h.cfg.SavedFormat, wire.Oldest) && h.cfg.SaveFormat != nil {
		h.cfg.SavedFormat = format
		h.env.Background(func() { h.cfg.SaveFormat(format) }, func() {})
	}
}

// Messages returns the kinds of message, whose bytes are pinned along with the records'.
func Messages() *wire.Union { return messages }
