package host

// A node may take seconds to read its disk, and passes calls on meanwhile, as a gateway does. It
// says nothing to its cells' other members, for whom it is still down.

// ReadDisk reads the log and opens the store's shards. It may run beside the host's turns.
func (h *Host) ReadDisk() error { return h.log.open() }

// OpenReplicas follows ReadDisk, in an Exclusive task.
func (h *Host) OpenReplicas() error {
	h.directory.Opening = false
	return h.openCells()
}

// hasDisk reports whether the host can have replicas.
func (h *Host) hasDisk() bool { return h.cfg.Store != nil && !h.directory.Opening }
