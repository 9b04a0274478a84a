package lane

// MayHaveGivenUp reports whether an earlier state has entries that this one lacks, and that may have been confirmed.
//
// Those are its final ones, and any that a leap has passed over, or that nothing replaces. Takeovers replace only what
// was never confirmed, but an order is always followed by a leap, and a replica may learn that an entry is
// final only after its client does.
func (s *State) MayHaveGivenUp(earlier *State) bool {
	for id := range earlier.Logs {
		log, last := &s.Logs[id], earlier.Logs[id].Last()
		if !log.Holds(last) && (log.Promised >= last.Epoch.leap(0) || !s.HasEntries()) {
			return true
		}
	}
	return !s.Includes(earlier)
}
