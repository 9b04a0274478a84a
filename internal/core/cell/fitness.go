package cell

func (m machine) FallsShort() bool { return !m.lanes.Retains() && m.leader.replicator.Wanting() }

func (m machine) Cold() bool { return m.store().Cold() || m.warmth.refilling }
