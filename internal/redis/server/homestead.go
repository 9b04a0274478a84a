package server

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/session"
	"github.com/homestead-db/homestead/internal/redis/txn"
)

// hsDo runs HS.DO key [SESSION token] [ONCE id] [READ level] [NOWRITE] RUN n word...
func (c *conn) hsDo(args [][]byte) error {
	if err := engine.CheckSizes(args[1:2], nil); err != nil {
		return err
	}
	k, w := c.prepare(call.Read, partition.Of(args[1])), c.work
	options, rest, err := parseDoOptions(args[2:])
	if err != nil {
		return err
	}
	k.Kind, k.Program.Mode, k.Program.Once = options.kind, command.Atomic, options.once
	right := c.right
	if right == access.Once {
		if right = access.Read; k.Program.Once != nil {
			right = access.Write
		}
	}
	if k.Program.Once != nil { // remembering the outcome is a write
		if err := c.requireOf(right, access.Write, "hs.do once"); err != nil {
			return err
		}
		k.Kind = call.Write
	}
	if err := c.parseDoCommands(k, rest, right); err != nil {
		return err
	}
	if err := c.checkKeyAfterRun(args[1], k.Program.Commands); err != nil {
		return err
	}
	if options.noWrite && k.Kind == call.Write {
		return refusal("ERR NOWRITE forbids commands that write, and ONCE")
	}
	if err := c.server.tokens.Open(&w.session, options.token, c.server.options.Cluster.ShardOf(k.Slot)); errors.Is(err, session.ErrUnfounded) {
		return refusal(tryAgain + err.Error())
	} else if err != nil {
		return refusal("BADTOKEN " + err.Error())
	}
	if k.After, k.Session, k.Target = w.session.After, w.session.Cursor(), w.session.Target(); k.Kind == call.Read && w.session.Strong {
		k.Promote()
	}
	c.dispatch(shape{token: true})
	return nil
}

// firstOfDo returns the words of an HS.DO from its first command on, and reports whether that is all of a local read.
func firstOfDo(args [][]byte) (o doOptions, first [][]byte, alone bool) {
	o, rest, err := parseDoOptions(args[min(2, len(args)):])
	if err != nil || len(rest) < 2 {
		return o, args[:1], false
	}
	n, _ := strconv.Atoi(string(rest[0]))
	return o, rest[1:], n == len(rest)-1 && o.once == nil && o.kind != call.StrongRead
}

type doOptions struct {
	kind        call.Kind
	token, once []byte
	noWrite     bool
}

// parseDoOptions reads up to RUN, and returns the words after it.
func parseDoOptions(words [][]byte) (o doOptions, rest [][]byte, err error) {
	var hasToken, hasLevel bool
	for ; len(words) >= 2; words = rest {
		rest = words[2:]
		switch option, value := words[0], words[1]; {
		case is(option, "run"):
			return o, words[1:], nil
		case is(option, "nowrite") && !o.noWrite:
			o.noWrite, rest = true, words[1:]
		case is(option, "session") && !hasToken:
			o.token, hasToken = value, true
		case is(option, "once") && o.once == nil:
			if len(value) == 0 || len(value) > maxOnceBytes {
				return o, nil, refusalf("ERR a ONCE id must have 1 to %d bytes", maxOnceBytes)
			}
			o.once = value
		case is(option, "read") && !hasLevel:
			switch hasLevel = true; {
			case is(value, "bounded"):
				o.kind = call.BoundedRead
			case is(value, "strong"):
				o.kind = call.StrongRead
			case !is(value, "session"):
				return o, nil, refusal("ERR READ takes session, bounded or strong")
			}
		default:
			return o, nil, refusalf("ERR syntax error at '%s': HS.DO takes SESSION, ONCE, READ and NOWRITE, once each, and then RUN", clip(option))
		}
	}
	return o, nil, refusal("ERR syntax error: HS.DO needs RUN and a command")
}

// parseDoCommands splits the words after RUN into the call's commands.
func (c *conn) parseDoCommands(k *call.Call, words [][]byte, right access.Right) error {
	w := c.work
	w.commands = w.commands[:0]
	for len(words) > 0 {
		n, err := strconv.Atoi(string(words[0]))
		if err != nil || n < 1 || n >= len(words) {
			return refusalf("ERR '%s' is not the number of words in the command after it", clip(words[0]))
		}
		args := words[1 : 1+n]
		spec, err := c.admit(args, right)
		switch {
		case err != nil:
			return err
		case !runsInPartition(spec):
			return refusalf("ERR '%s' is not allowed inside HS.DO", spec.Name)
		case !partition.Has(k.Partition, c.keysOf(spec, args)):
			return txn.ErrCrossSlot
		case spec.Flags&command.Write != 0:
			k.Kind = call.Write
		}
		if k.Program.Once != nil && c.user.Keys == nil {
			command.Sign(c.user.Name, args)
		}
		w.commands, words = append(w.commands, args), words[1+n:]
	}
	k.Program.Commands = w.commands
	return nil
}

func runsInPartition(spec *command.Spec) bool {
	return spec.Flags&(command.Connection|command.Surveys) == 0
}

// hsMove runs HS.MOVE key region [PIN|KEEPPIN] [FENCED].
func (c *conn) hsMove(args [][]byte) error {
	if err := engine.CheckSizes(args[1:2], nil); err != nil {
		return err
	}
	cluster := c.server.options.Cluster
	region, ok := cluster.RegionNamed(string(args[2]))
	if !ok {
		return refusalf("ERR unknown region '%s': the regions are %s", clip(args[2]), strings.Join(c.server.regionNames(), ", "))
	} else if c.server.regions().Membership().Stage(region) >= membership.Draining {
		return refusalf("ERR region '%s' has been removed", args[2])
	}
	fenced := len(args) > 3 && is(args[len(args)-1], "fenced")
	if fenced {
		args = args[:len(args)-1]
	}
	pin, keepPin := len(args) == 4 && is(args[3], "pin"), len(args) == 4 && is(args[3], "keeppin")
	if len(args) > 3 && !pin && !keepPin {
		return errSyntax
	}
	k := c.prepare(call.Move, partition.Of(args[1]))
	k.Region, k.Pin, k.KeepPin, k.Fenced = region, pin, keepPin, fenced
	c.dispatch(shape{})
	return nil
}

// hsAdmin passes an operator's request on, after the connection's earlier ones.
func (c *conn) hsAdmin(args [][]byte) error {
	if c.awaitCalls(); c.late() {
		return refusal(tryAgain + call.Paused)
	}
	ctx, cancel := context.WithTimeout(c.server.stopping, adminTimeout)
	defer cancel()
	words := cloneWords(args[1:]) // the backend may outlive its context
	var answer []byte
	var err error
	c.block(func() { answer, err = c.server.options.Backend.Admin(c.withConnector(ctx), words) })
	if c.input.Excuse(c.now); err != nil {
		return refusal("ERR " + err.Error())
	}
	return c.reply(resp.AppendBulk(c.work.out, answer))
}

func cloneWords(words [][]byte) [][]byte {
	program := command.Program{Commands: [][][]byte{words}}
	return program.Clone().Commands[0]
}
