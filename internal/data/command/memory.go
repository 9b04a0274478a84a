package command

import (
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

var memoryArities = map[string]int{"usage": -3, "help": 2}

// memory is MEMORY USAGE. It gives the bytes that one replica stores for a key, before compression.
func memory(r *Runner, args [][]byte) error {
	const defaultSamples = 16
	samples := int64(defaultSamples)
	switch sub, err := r.subcommand(args, memoryArities); {
	case err != nil:
		return err
	case sub == "help":
		return r.help()
	case len(args) == 5 && engine.Is(args[3], "samples"):
		var ok bool
		if samples, ok = engine.ParseInt(args[4]); !ok {
			return errNotInteger
		} else if samples < 0 {
			return errSyntax
		}
	case len(args) != 3:
		return errSyntax
	}
	o := r.Open(args[2])
	if !o.Exists {
		return r.null()
	}
	r.ValueBuffer = o.Append(r.ValueBuffer[:0])
	return r.count(layout.HashBytes + len(o.Key) + len(r.ValueBuffer) + o.SpreadBytes(samples))
}
