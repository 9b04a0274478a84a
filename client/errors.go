package client

import (
	"errors"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"
)

// Errors to test for with errors.Is. Each but ErrErased means that nothing was written.
var (
	// ErrAborted means that a guard failed.
	ErrAborted = errors.New("homestead: a guard failed")
	// ErrCrossPartition means that a command's key is outside the request's partition.
	ErrCrossPartition = errors.New("homestead: the keys are in more than one partition")
	// ErrNotARead means that Read or ReadStrong was given a command that writes.
	ErrNotARead = errors.New("homestead: a read has a command that writes")
	// ErrIDReused means that WriteOnce was given an id that stands for other commands.
	ErrIDReused = errors.New("homestead: the id belongs to another write")
	// ErrBadToken means that the session's token is corrupt, forged, from another
	// cluster, or ahead of this one's data, as after a restore. Start a new session.
	ErrBadToken = errors.New("homestead: bad session token")
	// ErrDiskFull means that a region's disks are nearly full. Until there is room
	// again, a write is taken only if it deletes something and adds nothing.
	ErrDiskFull = errors.New("homestead: the disks are full")
	// ErrErased means that a write with this id has run, and that its reply was erased with its partition.
	ErrErased = errors.New("homestead: the reply was erased")
	// ErrGap means that a feed no longer has changes that a consumer has yet to handle, or lacks its group.
	ErrGap = errors.New("homestead: the feed has a gap")
	// ErrUnavailable means that the context ended, or the client was closed, before
	// any region took the request.
	ErrUnavailable = errors.New("homestead: unavailable")
)

// UnknownError means that a write may or may not take effect, and that retrying
// had to stop before that was settled. Pass ID and the same commands to
// Session.WriteOnce to find out.
type UnknownError struct {
	ID    string
	Cause error
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("homestead: the outcome of write %q is unknown: %v", e.ID, e.Cause)
}

func (e *UnknownError) Unwrap() error { return e.Cause }

// errNoConnection marks a failure to dial, or to agree on TLS.
var errNoConnection = errors.New("could not connect")

var errorsByPrefix = map[string]error{
	"ABORTED":                      ErrAborted,
	"CROSSSLOT":                    ErrCrossPartition,
	"BADTOKEN":                     ErrBadToken,
	"DISKFULL":                     ErrDiskFull,
	"ERASED":                       ErrErased,
	"GAP":                          ErrGap,
	"ERR NOWRITE":                  ErrNotARead,
	"ERR ONCE id was already used": ErrIDReused,
}

// code returns the first word of an error reply, without any colon, or "" if no reply came.
func code(err error) string {
	reply, ok := errors.AsType[redis.Error](err)
	if !ok {
		return ""
	}
	word, _, _ := strings.Cut(reply.Error(), " ")
	return strings.TrimSuffix(word, ":")
}

// storedCode is put before an error that is the outcome of a ONCE id, on the connections for retries.
const storedCode = "STORED"

// A storedError is such an error without that code. It is a redis.Error.
type storedError string

func (e storedError) Error() string { return string(e) }
func (storedError) RedisError()     {}

func typed(err error) error {
	if outcome, stored := strings.CutPrefix(err.Error(), storedCode+" "); stored {
		err = storedError(outcome)
	}
	for prefix, known := range errorsByPrefix {
		if code(err) == prefix || code(err) == "ERR" && strings.HasPrefix(err.Error(), prefix) {
			return fmt.Errorf("%w: %w", known, err)
		}
	}
	return fmt.Errorf("homestead: %w", err)
}

func retryable(err error) bool {
	c := code(err)
	return c == "" || c == "TRYAGAIN" || c == "UNKNOWN" || turnedAway(err)
}

// turnedAway reports whether a node takes no request at all, as it is opening or full.
func turnedAway(err error) bool {
	return code(err) == "LOADING" || strings.HasPrefix(err.Error(), "ERR max number of clients")
}

// silent reports whether a node was asked, or dialled, and did not answer.
func silent(err error) bool { return code(err) == "" && !errors.Is(err, redis.ErrPoolTimeout) }

// mayHaveRun reports whether a retryable failure leaves a write in doubt.
func mayHaveRun(err error) bool {
	return silent(err) && !errors.Is(err, errNoConnection) || code(err) == "UNKNOWN"
}

// settles reports whether an error is the home's word on a ONCE id, and so on the earlier attempts
// too. Any other may have come before the id was looked at.
func settles(err error) bool {
	known := typed(err)
	return code(err) == storedCode || errors.Is(known, ErrAborted) || errors.Is(known, ErrIDReused) || errors.Is(known, ErrErased)
}
