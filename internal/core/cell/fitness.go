package cell

func (m machine) FallsShort() bool { return !m.lanes.Retains() && m.leader.replicator.Wanting() }
