package command

import "github.com/homestead-db/homestead/internal/data/event"

// MaxChannelBytes bounds a channel's name, and a pattern of those.
const MaxChannelBytes = 1 << 10

// ErrChannelTooLong is the reply for a longer one.
const ErrChannelTooLong replyError = "ERR channel or pattern exceeds the limit of 1024 bytes"

// publish is a write to the channel's partition that leaves only an event. So it has its place among that partition's
// writes, and stands or falls with its transaction. No home knows of subscribers, so it counts none.
func publish(sharded bool) handler {
	return func(r *Runner, args [][]byte) error {
		switch {
		case len(args[1]) > MaxChannelBytes:
			r.refuse(ErrChannelTooLong)
		case len(args[2]) > MaxValueBytes:
			r.refuse(errValueTooLong)
		case r.env.Confined && !r.env.holds(args[1]):
			r.refuse(errStrayKey)
		case r.writeStep():
			r.value = event.Since.Append(r.value[:0], &event.Message{Sharded: sharded, Channel: args[1], Text: args[2]})
			if r.emit(event.Published, r.value); len(r.events) > MaxWrittenBytes {
				r.exceed(errWriteTooLarge)
			}
		}
		return r.count(0)
	}
}
