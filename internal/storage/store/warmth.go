package store

// Cold reports that the bank has gone without hot records or lists for want of room. Any goroutine may call it.
func (sh *Bank) Cold() bool { return sh.starved.Load() }
