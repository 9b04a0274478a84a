package store

// A range of slots has two banks, each of them a Shard. One is live. The other is the spare,
// in which a copy is staged until it is whole. A checkpoint covers both, all or nothing, and
// records which is live. So a switch moves no data.

// Spare returns the other bank.
func (sh *Bank) Spare() *Bank { return sh.spare }

// Switch erases this bank, and returns the other, which is now the live one, with any damage
// that it has. That becomes durable with its next checkpoint.
func (sh *Bank) Switch() *Bank {
	if sh.spare.intake != nil {
		panic("store: Switch before the copy was Staged")
	}
	sh.spare.warm.Store(sh.warm.Swap(false))
	sh.blank = false // it has had the stamp, at least
	sh.Erase()
	return sh.spare
}
