package command

import (
	"github.com/homestead-db/homestead/internal/data/engine"
)

// Errors that several commands share. Applications match on their text, so it
// is Valkey's.
const (
	errSyntax     engine.Error = "ERR syntax error"
	errNotInteger engine.Error = "ERR value is not an integer or out of range"
	errNotFloat   engine.Error = "ERR value is not a valid float"
	errNegative   engine.Error = "ERR value is out of range, must be positive"
	errOutOfRange engine.Error = "ERR value is out of range"
	errAsymmetric engine.Error = "ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807"
	errOverflow   engine.Error = "ERR increment or decrement would overflow"
	errNotFinite  engine.Error = "ERR increment would produce NaN or Infinity"
	errNoSuchKey  engine.Error = "ERR no such key"
	errCursor     engine.Error = "ERR invalid cursor"
	errKeyCount   engine.Error = "ERR numkeys should be greater than 0"
)

// Errors of Homestead's own.
const (
	errTooManyKeys  engine.Error = "ERR command exceeds the limit of 65536 keys combined"
	errNotAtHome    engine.Error = "ERR write command in a read-only program"
	errLoneGuard    engine.Error = "ERR HS.REQUIRE is valid only inside HS.DO or MULTI"
	errOnceMismatch engine.Error = "ERR ONCE id was already used with other commands"
	errOvertaken    engine.Error = "ERR a later write of this connection has overtaken this one"
)

func errArity(name string) error {
	return engine.Error("ERR wrong number of arguments for '" + name + "' command")
}
