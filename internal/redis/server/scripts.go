package server

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/script"
	"github.com/homestead-db/homestead/internal/redis/access"
)

// Each process has its own scripts, as each node of a Valkey cluster does, and libraries send one
// again when they get NOSCRIPT. A call carries its script's source, so any home can run it.

var evalName, evalReadOnlyName = []byte("eval"), []byte("eval_ro")

// resolveScript rewrites EVAL or one of its kin in the form that a home runs, and returns the spec of that.
func (c *conn) resolveScript(spec *command.Spec, args [][]byte) (*command.Spec, error) {
	_, _, err := command.ScriptArguments(args)
	if err != nil {
		return spec, err
	}
	var s *script.Script
	if spec.Name == "evalsha" || spec.Name == "evalsha_ro" {
		s, err = c.scriptNamed(args[1])
	} else {
		s, err = c.loadScript(args[1])
	}
	if err == nil && (s.NamesErase || c.user.Keys != nil) {
		err = c.admitAudited(s.NamesErase)
	}
	if err != nil {
		return spec, err
	}
	if args[0], args[1] = evalName, c.user.Keys.Of(c.user.Name).Bind(s.Packed); s.NoWrites || spec.Flags&command.Write == 0 {
		args[0] = evalReadOnlyName
	} else if c.user.NoErase && c.server.format() < 8 { // A home of v0.8.0 lets a script erase by a name that it assembles.
		err = c.server.needFormat8(refusalf("NOPERM User %s has erase = false, so its scripts cannot write until homestead finish-upgrade", c.user.Name))
	}
	return command.Lookup(args[0]), err
}

func (c *conn) scriptNamed(sha []byte) (*script.Script, error) {
	if s := c.server.scripts.Named(bytes.ToLower(clip(sha))); s != nil {
		return s, nil
	}
	return nil, command.ErrNoScript
}

func (c *conn) loadScript(source []byte) (*script.Script, error) {
	if script.SlowToLoad(source) {
		c.task.LeaveLoop()
	}
	return c.server.scripts.Load(source)
}

// locating lets one script at a time run long to find its partition.
var locating = make(chan struct{}, 1)

// locate returns the partition of some commands that declare no key: that of the first key that a script among them
// uses. If they use none, any will do. It is nil if there is no script.
func (c *conn) locate(commands ...[][]byte) (name []byte, _ error) {
	for _, args := range commands {
		if command.Lookup(args[0]).Flags&command.Scripted == 0 {
			continue
		}
		source, _ := command.Unbind(args[1])
		s, err := c.loadScript(source)
		if err != nil {
			return nil, err
		}
		if name == nil {
			name = []byte(s.SHA)
		} else if c.task.LeaveLoop(); c.expired() != nil { // a transaction may have thousands
			return nil, refusal(tryAgain + string(c.expired()))
		}
		if key, err := c.firstKey(s, args); key != nil || err != nil {
			return partition.Of(key), err
		}
	}
	return name, nil
}

func (c *conn) firstKey(s *script.Script, args [][]byte) (key []byte, err error) {
	now := c.server.options.Backend.Time().UnixMilli()
	if key, err = command.FirstKey(s, args, now, true); err != nil {
		if cause := c.expired(); cause != nil {
			return nil, refusal(tryAgain + string(cause))
		}
		c.block(func() {
			select {
			case locating <- struct{}{}:
				defer func() { <-locating }()
				key, err = command.FirstKey(s, args, now, false)
			case <-time.After(script.MaxWait):
				err = refusal(tryAgain + "overloaded: other long scripts that declare no keys are running")
			}
		})
	}
	return key, err
}

// executeKeyless runs a script that declares no keys.
func (c *conn) executeKeyless(spec *command.Spec, args [][]byte) error {
	name, err := c.locate(args)
	if err == nil {
		c.executeIn(name, spec, args, shape{})
	}
	return err
}

// script runs SCRIPT.
func (c *conn) script(args [][]byte) error {
	switch sub, words := lower(args[1]), args[2:]; {
	case sub == "load" && len(words) == 1:
		s, err := c.loadScript(words[0])
		if err != nil {
			return err
		}
		return c.reply(resp.AppendBulkString(c.work.out, s.SHA))
	case sub == "show" && len(words) == 1:
		s, err := c.scriptNamed(words[0])
		if err != nil {
			return err
		}
		return c.reply(resp.AppendBulk(c.work.out, s.Source))
	case sub == "exists" && len(words) > 0:
		out := resp.AppendArray(c.work.out, len(words))
		for _, sha := range words {
			var found int64
			if _, err := c.scriptNamed(sha); err == nil {
				found = 1
			}
			out = resp.AppendInt(out, found)
		}
		return c.reply(out)
	case sub == "flush" && (len(words) == 0 || len(words) == 1 && (is(words[0], "sync") || is(words[0], "async"))):
		if err := c.require(access.Write, "script flush"); err != nil {
			return err
		}
		c.server.scripts.Flush()
		return c.ok()
	case sub == "kill" && len(words) == 0:
		return refusalf("NOTBUSY No scripts in execution right now. Homestead stops a script by itself after %v.", script.MaxTime)
	}
	return unsupportedSubcommand(args, "EXISTS, FLUSH, KILL, LOAD and SHOW")
}
