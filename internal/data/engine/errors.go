package engine

// An Error is one as the client sees it, code first.
type Error string

func (e Error) Error() string { return string(e) }

// Applications match on the text of errors, so the first is Valkey's.
const (
	ErrWrongType     Error = "WRONGTYPE Operation against a key holding the wrong kind of value"
	ErrKeyTooLong    Error = "ERR key or sorted set member exceeds the limit of 64 KiB"
	ErrValueTooLong  Error = "ERR string exceeds maximum allowed size (the limit is 8 MiB)"
	ErrWriteTooLarge Error = "ERR transaction exceeds the limit of 16 MiB written; split it up"
	ErrReplyTooLarge Error = "ERR reply exceeds the limit of 64 MiB; read in ranges, or with a SCAN command"
	ErrTooManySteps  Error = "ERR transaction exceeds the limit on work (100000 steps at the home, 1000000 in a script of which 100000 may write, 5000000 in a local read); split it up"
	ErrDamaged       Error = "ERR stored value is damaged"
	ErrMalformed     Error = "ERR malformed program"
	ErrStrayKey      Error = "CROSSSLOT a command reached for a key outside its partition"
)

// Codes that begin the errors of feeds, sends and restores.
const (
	// ErasedCode says that the partition has been erased meanwhile.
	ErasedCode = "ERASED"
	// ExistsCode says that a key is in the way.
	ExistsCode = "BUSYKEY"
	// EarlyCode says that a relay's call has come too soon, and is to be made again.
	EarlyCode = "EARLY"
)

// Quote shortens a client's word for use in an error.
func Quote(word []byte) string { return string(word[:min(len(word), 128)]) }
