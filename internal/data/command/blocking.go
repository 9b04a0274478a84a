package command

import (
	"errors"
	"math"
	"time"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// A command that can block never does so here: it replies null, as it would inside MULTI.
// The server waits, and runs it again.

const (
	errNegativeTimeout engine.Error = "ERR timeout is negative"
	errTimeoutRange    engine.Error = "ERR timeout is out of range"
)

func parseMillisTimeout(word []byte) (time.Duration, error) {
	millis, ok := engine.ParseInt(word)
	if !ok {
		return 0, engine.Error("ERR timeout is not an integer or out of range")
	}
	return timeoutOf(float64(millis))
}

func parseTimeout(word []byte) (time.Duration, error) {
	seconds, ok := parseBound(word)
	if !ok {
		return 0, engine.Error("ERR timeout is not a float or out of range")
	}
	return timeoutOf(math.Ceil(seconds * 1000))
}

// timeoutOf returns zero for none.
func timeoutOf(millis float64) (time.Duration, error) {
	const century = 100 * 365 * 24 * time.Hour
	switch {
	case millis < 0:
		return 0, errNegativeTimeout
	case millis >= math.MaxInt64:
		return 0, errTimeoutRange
	}
	return time.Duration(min(millis, float64(century.Milliseconds()))) * time.Millisecond, nil
}

// blockingPop is BLPOP, BRPOP, BZPOPMIN and BZPOPMAX.
func blockingPop(k layout.Kind, end layout.Direction) handler {
	return func(r *Runner, args [][]byte) error {
		if _, err := parseTimeout(args[len(args)-1]); err != nil {
			return err
		}
		for _, key := range args[1 : len(args)-1] {
			o, err := r.OpenAs(key, k)
			if err != nil {
				return err
			}
			if o.Exists {
				words, add := 2, r.addName
				if k == layout.ZsetKind {
					words, add = 3, r.addScoredName
				}
				r.array(words)
				r.addBulk(key)
				o.Take(1, end, add)
				return nil
			}
			r.CloseObjects()
		}
		return r.nullArray()
	}
}

// blockingMove is BLMOVE or BRPOPLPUSH, whose timeout comes last.
func blockingMove(move handler) handler {
	return func(r *Runner, args [][]byte) error {
		for _, word := range args[3 : len(args)-1] {
			if _, err := parseEnd(word, listEnds); err != nil {
				return err
			}
		}
		if _, err := parseTimeout(args[len(args)-1]); err != nil {
			return err
		}
		return move(r, args)
	}
}

// blockingMultiPop is BLMPOP or BZMPOP, whose timeout comes first.
func blockingMultiPop(pop handler) handler {
	return func(r *Runner, args [][]byte) error {
		_, badTimeout := parseTimeout(args[1])
		err := pop(r, args[1:])
		if badTimeout != nil && (err == nil || errors.Is(err, engine.ErrWrongType)) { // Valkey's order
			return badTimeout
		}
		return err
	}
}
