package command

// A replyError is an error as the client sees it, code first.
type replyError string

func (e replyError) Error() string { return string(e) }

// Errors that several commands share. Applications match on their text, so it
// is Valkey's.
const (
	errSyntax     replyError = "ERR syntax error"
	errWrongType  replyError = "WRONGTYPE Operation against a key holding the wrong kind of value"
	errNotInteger replyError = "ERR value is not an integer or out of range"
	errNotFloat   replyError = "ERR value is not a valid float"
	errNegative   replyError = "ERR value is out of range, must be positive"
	errOutOfRange replyError = "ERR value is out of range"
	errAsymmetric replyError = "ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807"
	errOverflow   replyError = "ERR increment or decrement would overflow"
	errNotFinite  replyError = "ERR increment would produce NaN or Infinity"
	errNoSuchKey  replyError = "ERR no such key"
	errCursor     replyError = "ERR invalid cursor"
	errKeyCount   replyError = "ERR numkeys should be greater than 0"
)

// Errors of Homestead's own.
const (
	errKeyTooLong    replyError = "ERR key or sorted set member exceeds the limit of 64 KiB"
	errValueTooLong  replyError = "ERR string exceeds maximum allowed size (the limit is 8 MiB)"
	errWriteTooLarge replyError = "ERR transaction exceeds the limit of 16 MiB written; split it up"
	errReplyTooLarge replyError = "ERR reply exceeds the limit of 64 MiB; read in ranges, or with a SCAN command"
	errTooManySteps  replyError = "ERR transaction exceeds the limit on work (100000 steps at the home, 1000000 in a script of which 100000 may write, 5000000 in a local read); split it up"
	errTooManyKeys   replyError = "ERR command exceeds the limit of 65536 keys combined"
	errDamaged       replyError = "ERR stored value is damaged"
	errMalformed     replyError = "ERR malformed program"
	errStrayKey      replyError = "CROSSSLOT a command reached for a key outside its partition"
	errNotAtHome     replyError = "ERR write command in a read-only program"
	errLoneGuard     replyError = "ERR HS.REQUIRE is valid only inside HS.DO or MULTI"
	errOnceMismatch  replyError = "ERR ONCE id was already used with other commands"
	errOvertaken     replyError = "ERR a later write of this connection has overtaken this one"
)

func errArity(name string) error {
	return replyError("ERR wrong number of arguments for '" + name + "' command")
}

// quote shortens a client's word for use in an error.
func quote(word []byte) string { return string(word[:min(len(word), 128)]) }
