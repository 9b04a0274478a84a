package command

import (
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// MaxChannelBytes bounds a channel's name, and a pattern of those.
const MaxChannelBytes = 1 << 10

// ErrChannelTooLong is the reply for a longer one.
const ErrChannelTooLong engine.Error = "ERR channel or pattern exceeds the limit of 1024 bytes"

// publish is a write to the channel's partition that leaves only an event. So it has its place among that partition's
// writes, and stands or falls with its transaction. No home knows of subscribers, so it counts none.
func publish(sharded bool) handler {
	return func(r *Runner, args [][]byte) error {
		switch {
		case len(args[1]) > MaxChannelBytes:
			r.Refuse(ErrChannelTooLong)
		case len(args[2]) > layout.MaxValueBytes:
			r.Refuse(engine.ErrValueTooLong)
		case r.Env.Confined && !r.Env.Holds(args[1]):
			r.Refuse(engine.ErrStrayKey)
		case r.WriteStep():
			r.ValueBuffer = event.Since.Append(r.ValueBuffer[:0], &event.Message{Sharded: sharded, Channel: args[1], Text: args[2]})
			if r.Emit(event.Published, r.ValueBuffer); len(r.Emitted) > engine.MaxWrittenBytes {
				r.Exceed(engine.ErrWriteTooLarge)
			}
		}
		return r.count(0)
	}
}
