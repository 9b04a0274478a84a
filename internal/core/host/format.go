package host

import (
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
)

// Format returns the version that the cluster writes in. Any goroutine may call it.
func (h *Host) Format() wire.Version { return h.format.Version() }

// KnownFormat is Format, but zero until the host has a founding. Any goroutine may call it.
func (h *Host) KnownFormat() wire.Version {
	if h.cfg.Founding.Saved.ID == 0 && !h.formatAdopted.Load() {
		return 0
	}
	return h.Format()
}

// BelowFloor reports that the host's folder is of a cluster which nobody has ordered up to wire.Floor, for all that it knows.
// Its own format does not tell, and nor does its folder's after one start. Any goroutine may call it.
func (h *Host) BelowFloor() bool {
	id := h.founding.ID()
	return id != 0 && id.Format() < wire.Floor && h.Format() == wire.Floor && h.Directory().OrderedFormat() < wire.Floor
}

// A foundingFormat is the head of a frame that came while the host had no founding.
type foundingFormat struct {
	id      founding.ID
	version wire.Version
}

// adoptFormat takes on the format of the founding that the host has just joined.
func (h *Host) adoptFormat() {
	id := h.founding.ID()
	h.format.Raise(id.Format())
	if heard := h.overheard.Load(); heard != nil && heard.id == id {
		h.format.Raise(heard.version)
	}
	h.formatAdopted.Store(true)
}

// saveFormat notes in the folder that the previous release can no longer use it.
func (h *Host) saveFormat() {
	if format := h.Format(); format > h.cfg.SavedFormat && h.cfg.SaveFormat != nil {
		h.cfg.SavedFormat = format
		h.env.Background(func() { h.cfg.SaveFormat(format) }, func() {})
	}
}

// Messages returns the kinds of message, whose bytes are pinned along with the records'.
func Messages() *wire.Union { return messages }
