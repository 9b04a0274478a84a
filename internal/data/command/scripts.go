package command

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/script"
)

// A script reaches its home as EVAL or EVAL_RO, with its source: the server looks SHAs up. Its
// commands are steps of the one program, so they share its limits, its partition and its fate.

// ScriptArguments splits the words after a script into its keys and its other arguments.
func ScriptArguments(args [][]byte) (keys, others [][]byte, err error) {
	switch n, ok := engine.ParseInt(args[2]); {
	case !ok:
		return nil, nil, errNotInteger
	case n > int64(len(args)-3):
		return nil, nil, engine.Error("ERR Number of keys can't be greater than number of args")
	case n < 0:
		return nil, nil, engine.Error("ERR Number of keys can't be negative")
	default:
		return args[3 : 3+n], args[3+n:], nil
	}
}

func scriptKeys(args [][]byte) [][]byte {
	keys, _, _ := ScriptArguments(args)
	return keys
}

// ErrNoScript is the reply for a SHA that the node does not have.
const ErrNoScript engine.Error = "NOSCRIPT No matching script."

func evalSHA(*Runner, [][]byte) error { return ErrNoScript }

// briefScriptSteps is what a script takes of a brief run's.
const briefScriptSteps = 16

func eval(r *Runner, args [][]byte) error {
	keys, others, err := ScriptArguments(args)
	if err != nil {
		return err
	}
	brief := r.Env.Brevity.Bounds()
	source, patterns := Unbind(args[1])
	s, err := r.compile(source)
	if err != nil {
		return err
	}
	if r.StepsLeft, r.ScriptSteps = r.StepsLeft+r.ScriptSteps, 0; brief { // its clock is read at each command, so the steps need only keep one of those short
		defer func(steps int) { r.StepsLeft = min(r.StepsLeft, steps-briefScriptSteps) }(r.StepsLeft)
		r.StepsLeft += engine.Ample.Steps
	}
	spec := r.command
	// A send that the script never reaches can only be seen beforehand.
	r.hasSend = r.hasSend || s.NamesSend || slices.ContainsFunc(others, func(word []byte) bool { return engine.Is(word, SendName) })
	host := &scriptHost{r: r, keys: patterns, writes: spec.Flags&Write != 0 && !s.NoWrites, erases: s.NamesErase, start: r.savepoint(), stepsLeft: r.StepsLeft, putBytes: r.PutBytes}
	if r.remembering {
		host.declared = slices.SortedFunc(slices.Values(keys), bytes.Compare)
	}
	call := script.Call{Host: host, Keys: keys, Args: others, Seed: r.Draw(), Brief: brief}
	if r.Env.Late != nil {
		call.Patience, call.Partition = scriptPatience, r.Env.Partition
	}
	stopped := s.Run(call, func(reply *script.Reply) {
		// As in Valkey, a script's error undoes nothing, so it is just a reply. HS.DO undoes all.
		text, failed := reply.Failure()
		if failed {
			if host.failure = engine.Error(text); passesForTheClusters(text) {
				host.failure = "ERR " + engine.Error(text)
			}
		}
		if r.failure = cmp.Or(r.failure, host.failure); failed && r.atomic {
			err = host.failure
		} else if r.makeRoom(reply.Size()) {
			r.addShaped(reply.Append)
		}
	})
	r.setCommand(spec)
	if r.scriptBytes = 0; stopped != nil {
		r.stopScript(stopped)
	}
	return err
}

func (r *Runner) compile(source []byte) (*script.Script, error) {
	if r.Env.Brevity.Bounds() && (r.StepsLeft < briefScriptSteps || script.SlowToLoad(source)) {
		r.Exceed(engine.ErrTooManySteps)
		return nil, r.Refusal
	}
	s, err := script.Compiled.Load(source)
	if errors.Is(err, script.ErrBusy) || errors.Is(err, script.ErrTime) {
		r.stopScript(err)
	}
	return s, err
}

// checkSend refuses a script in a script's send where a socket would refuse it in a client's.
func (h *scriptHost) checkSend(args [][]byte) error {
	r := h.r
	if _, err := Receiver(args); err == nil && engine.Is(args[0], EraseName) && !h.erases {
		return errHiddenErasure
	} else if err == nil && Lookup(args[0]).Flags&Format8 != 0 && r.Env.Format < 8 {
		return engine.ErrNotUpgraded
	} else if err != nil || r.receiving || Lookup(args[0]).Flags&Scripted == 0 {
		return err
	}
	source, _ := Unbind(args[1])
	s, err := r.compile(source)
	if err == nil && s.NoWrites {
		return errSendsNoWrite("eval_ro")
	} else if err == nil && s.NamesErase && !h.erases {
		return errHiddenErasure
	}
	return err
}

// passesForTheClusters reports whether a client would take a script's own error for word of what became of its request.
func passesForTheClusters(text string) bool {
	code, _, _ := strings.Cut(text, " ")
	return slices.Contains([]string{"TRYAGAIN", "UNKNOWN", "LOADING", "BADTOKEN", "ERASED", "STORED"}, strings.TrimSuffix(code, ":"))
}

func (r *Runner) stopScript(why error) {
	r.Report.Expensive = r.Report.Expensive || errors.Is(why, script.ErrBusy) // so it starts again, if it has time
	r.Exceed(why)
}

// A scriptHost runs a script's commands in the runner's program.
type scriptHost struct {
	r        *Runner
	keys     KeyPatterns
	declared [][]byte // in order, if the reply will be stored
	writes   bool
	erases   bool // its source says that it may
	reply    []byte
	// failure is the first error of a command, though the script may have caught it.
	failure error
	// These are as the script found them.
	start               savepoint
	stepsLeft, putBytes int
}

// scriptPatience is short, as a script that waits for another keeps expensive calls from their turn.
// It then goes to the back of their line.
const scriptPatience = time.Millisecond

// Restart implements script.Host.
func (h *scriptHost) Restart() bool {
	r := h.r
	r.fail(h.start, script.ErrMemory)
	h.failure = nil
	r.out, r.StepsLeft, r.PutBytes, r.scriptBytes = r.out[:h.start.out], h.stepsLeft, h.putBytes, script.PeakBytes
	return r.afford(cap(r.out))
}

// check returns the error for a command that the script may not call.
func (h *scriptHost) check(spec *Spec) error {
	switch {
	case spec == nil:
		return engine.Error("ERR Unknown command called from script")
	case spec.Name == "time" || spec.Name == "select":
	case spec.run == nil || spec.Flags&(Scripted|Guard|Admin) != 0 && spec.Name != SendName || spec.Name == "unwatch":
		return engine.Error("ERR This Valkey command is not allowed from script")
	case spec.Flags&Write != 0 && !h.writes:
		return engine.Error("ERR Write commands are not allowed from read-only scripts.")
	case spec.Flags&Format8 != 0 && h.r.Env.Format < 8:
		return engine.ErrNotUpgraded
	case spec.Name == EraseName && !h.erases:
		return errHiddenErasure
	}
	return nil
}

// Permits implements script.Host.
func (h *scriptHost) Permits(words [][]byte) (bool, error) {
	spec := Lookup(words[0])
	if spec == nil {
		return false, engine.Error("ERR Invalid command passed to server.acl_check_cmd()")
	} else if allowed := h.check(spec) == nil; !allowed || h.keys == nil {
		return allowed, nil
	} else if !spec.CheckArity(len(words)) { // which Valkey allows here
		return spec.FirstKey == 0 || spec.FirstKey >= len(words) || h.keys.Allow(words[spec.FirstKey]), nil
	}
	_, err := h.keys.admit(spec, words)
	return err == nil, nil
}

// Failed implements script.Host.
func (h *scriptHost) Failed(name, reply string) {
	h.r.hasSend, h.failure = h.r.hasSend || strings.EqualFold(name, SendName), cmp.Or[error](h.failure, engine.Error(reply))
}

// Call implements script.Host.
func (h *scriptHost) Call(words [][]byte, resp3 bool) (reply []byte, ok bool) {
	r := h.r
	out, outStart, outer, outerTwin := r.out, r.outStart, r.resp3, r.twin
	r.out, r.outStart, r.resp3, r.twin = h.reply[:0], 0, resp3, twin{}
	start := r.savepoint()
	if err := h.run(words); err != nil {
		r.fail(start, err)
		h.Failed(engine.Quote(words[0]), err.Error())
	}
	h.reply, r.out, r.outStart, r.resp3, r.twin = r.out, out, outStart, outer, outerTwin
	// A run whose reply is void would only go on with wrong data.
	return h.reply, r.Refusal == nil
}

func (h *scriptHost) run(words [][]byte) error {
	r, spec := h.r, Lookup(words[0])
	switch err := h.check(spec); {
	case spec == nil && Unsupported(words[0]):
		return engine.Error("ERR unsupported command '" + engine.Quote(words[0]) + "' called from script: Homestead does not have it")
	case spec != nil && !spec.CheckArity(len(words)):
		return engine.Error("ERR Wrong number of args calling command from script")
	case err != nil:
		return err
	case spec.Name == "time":
		now := r.Earliest()
		r.out = resp.AppendCommand(r.out, strconv.FormatInt(now/1000, 10), strconv.FormatInt(now%1000*1000, 10))
		return nil
	case spec.Name == "select" && string(words[1]) == "0":
		return r.ok()
	case spec.Name == "select":
		return engine.Error("ERR DB index is out of range: Homestead has only database 0")
	case strings.HasPrefix(spec.Name, "hs.") && spec.FirstKey > 0 && r.Env.Confined && !r.Env.Holds(words[1]): // which never open that key
		r.Refuse(engine.ErrStrayKey)
		return r.Refusal
	case h.keys != nil:
		if words, err = h.keys.admit(spec, words); err != nil {
			return err
		}
	}
	if spec.Name == SendName {
		if err := h.checkSend(words[1:]); err != nil {
			return err
		}
	}
	if r.remembering && !r.undeclared {
		r.undeclared = slices.ContainsFunc(spec.Keys(words, nil), func(key []byte) bool {
			_, found := slices.BinarySearchFunc(h.declared, key, bytes.Compare)
			return !found
		})
	}
	return r.runCommand(words, false)
}

// locatingTime leaves the time for the real run.
const locatingTime = 500 * time.Millisecond

// A locator runs a script up to the first command that has a key.
type locator struct {
	scriptHost
	key []byte
}

// Call implements script.Host.
func (l *locator) Call(words [][]byte, resp3 bool) (reply []byte, ok bool) {
	if spec := Lookup(words[0]); l.check(spec) == nil && spec.CheckArity(len(words)) {
		if keys := spec.Keys(words, nil); len(keys) > 0 {
			l.key = keys[0]
			return nil, false
		} else if spec.Name == SendName { // whose keys are its receiver's
			return resp.AppendSimple(nil, "OK"), true
		}
	}
	return l.scriptHost.Call(words, resp3)
}

// FirstKey returns the first key that the script of an EVAL uses, though it declares none. That is nil if it
// ends without any. It fails as script.Script.Run does.
func FirstKey(s *script.Script, args [][]byte, nowMillis int64, brief bool) (key []byte, err error) {
	r := new(Runner)
	r.Env.NowMillis, r.Env.Format, r.ReplyLimit = nowMillis, wire.Newest, engine.MaxReplyBytes
	_, patterns := Unbind(args[1])
	l := &locator{scriptHost: scriptHost{r: r, keys: patterns, writes: engine.Is(args[0], "eval"), erases: s.NamesErase}}
	if err = s.Run(script.Call{Host: l, Args: args[3:], Brief: brief, Time: locatingTime, Patience: script.MaxWait}, func(*script.Reply) {}); errors.Is(err, script.ErrHost) {
		err = nil
	} else if errors.Is(err, script.ErrTime) {
		err = engine.Error("ERR script exceeds the limit of " + locatingTime.String() + " on time before its first key, and has written nothing; declare a key")
	}
	return l.key, err
}
