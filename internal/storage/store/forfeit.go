package store

// Forfeited reports whether the bank only stands for data that could not be had: see Forfeit.
func (sh *Bank) Forfeited() bool { return sh.forfeit.Load() }
