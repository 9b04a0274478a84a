package engine

// While some region's disks are full, a program is refused as a whole at its first
// command that may add data. What it had deleted by then stays too, so that a
// transaction is never half done.

// FullCode starts the error of a program that was refused for lack of room.
const FullCode = "DISKFULL"

// ErrFull returns that error.
func (tx *Tx) ErrFull() error {
	return Error(FullCode + " the disks of " + tx.Env.Full + " are nearly full, so only writes that delete data are taken")
}
