package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/sends"
)

// SendName is that of HS.SEND.
const SendName = "hs.send"

const errSendTooLarge engine.Error = "ERR the command in HS.SEND exceeds the limit of 1 MiB"

const errSendScattered engine.Error = "CROSSSLOT The command in HS.SEND must have its keys in one partition"

const errSendAgain engine.Error = "ERR a script that was sent with HS.SEND cannot send another script"

const errSendUntagged engine.Error = "ERR the sender of HS.SEND must have a hash tag, or a key that could be one"

func errSendsNoWrite(name string) error {
	return engine.Error("ERR HS.SEND takes a command that writes and does not block, so not '" + name + "'")
}

// Receiver returns the partition in which a command would run, or why it cannot be sent.
func Receiver(args [][]byte) ([]byte, error) {
	spec := Lookup(args[0])
	switch {
	case spec == nil:
		return nil, engine.Error("ERR HS.SEND cannot send '" + engine.Quote(args[0]) + "', as Homestead has no such command")
	case !spec.CheckArity(len(args)):
		return nil, errArity(spec.Name)
	case spec.run == nil || spec.Flags&Write == 0 || spec.Flags&(Admin|Guard|Blocks) != 0 || spec.Name == "evalsha":
		return nil, errSendsNoWrite(spec.Name)
	case (&event.Send{Command: args}).Size() > event.MaxSendBytes:
		return nil, errSendTooLarge
	}
	keys := spec.Keys(args, nil)
	if len(keys) == 0 {
		return nil, engine.Error("ERR a script in HS.SEND must declare a key")
	}
	name := partition.Of(keys[0])
	if slices.ContainsFunc(keys, func(key []byte) bool { return !bytes.Equal(partition.Of(key), name) }) {
		return nil, errSendScattered
	}
	return name, engine.CheckSizes(keys, nil)
}

// IsSend reports whether a command is HS.SEND.
func IsSend(args [][]byte) bool { return len(args) > 0 && engine.Is(args[0], SendName) }

func send(r *Runner, args [][]byte) error {
	to, err := Receiver(args[1:])
	if err != nil {
		return err
	} else if r.receiving && Lookup(args[1]).Flags&Scripted != 0 { // or they could multiply for ever, with no client to stop
		return errSendAgain
	} else if key := event.ErrorsKeyOf(r.Env.Partition); len(key) > engine.MaxKeyBytes || !bytes.Equal(partition.Of(key), r.Env.Partition) {
		return errSendUntagged
	}
	r.hasSend = true
	sends.Post(&r.Tx, to, args[1:])
	return r.ok()
}

func (r *Runner) runSent(args [][]byte) error {
	replied := len(r.out)
	r.atomic, r.receiving = true, true
	err := cmp.Or(r.runCommand(args, true), r.broken())
	r.out, r.payment = r.out[:replied], payment{} // its failure is not the delivery's
	return err
}

// MayChange reports whether a command may change a key that fits a pattern. The empty pattern fits all.
func MayChange(args [][]byte, pattern []byte) bool {
	spec := Lookup(args[0])
	return len(pattern) == 0 || spec == nil || spec.Flags&Scripted != 0 || // which may send to any key
		slices.ContainsFunc(spec.Keys(args, nil), func(key []byte) bool { return glob.Match(pattern, key) })
}
