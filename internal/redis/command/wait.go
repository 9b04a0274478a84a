package command

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/redis/resp"
)

// A Wait is what a blocked command waits for, and how long.
type Wait struct {
	// Timeout is zero for none.
	Timeout time.Duration
	// Condition is the command of a program in mode Ready. It is the same for
	// commands that compete for the same elements.
	Condition [][]byte
}

// WaitOf describes a command that Blocks. It reports false for one that is malformed, or has no BLOCK.
func WaitOf(spec *Spec, args [][]byte) (w Wait, blocks bool) {
	var err error
	if spec.Group == "stream" {
		q, err := parseStreamRead(args)
		if q.grouped {
			w.Condition = [][]byte{[]byte(spec.Name), []byte("group"), q.group, nil, []byte("count"), strconv.AppendInt(nil, int64(q.count), 10)}
		} else {
			w.Condition = [][]byte{[]byte(spec.Name)}
		}
		return Wait{q.timeout, slices.Concat(w.Condition, [][]byte{[]byte("streams")}, q.keys, q.ids)}, err == nil && q.blocks
	}
	keys, k, timeout := spec.Keys(args, nil), listKind, args[len(args)-1]
	switch {
	case spec.KeyCount > 0:
		timeout = args[1]
	case spec.LastKey > 0: // the second is a destination
		keys = keys[:1]
	}
	if spec.Group == "sorted-set" {
		k = zsetKind
	}
	w.Timeout, err = parseTimeout(timeout)
	w.Condition = append([][]byte{[]byte(kindNames[k])}, keys...)
	return w, err == nil
}

// NothingYet reports whether a reply is what such a command gives in place of waiting.
func NothingYet(reply []byte) bool {
	return string(reply) == "*-1\r\n" || string(reply) == "$-1\r\n" || string(reply) == "_\r\n"
}

// PinIDs replaces each $ of an XREAD with the ID that it now stands for, so that the command can be run
// again. It asks for those with a function that runs a read, and stops if that reports false.
func PinIDs(args [][]byte, read func(args [][]byte) (reply []byte, ok bool)) bool {
	if !is(args[0], "xread") {
		return true
	}
	q, _ := parseStreamRead(args)
	for i, id := range q.ids {
		if string(id) != "$" {
			continue
		}
		reply, ok := read([][]byte{[]byte("xrevrange"), q.keys[i], []byte("+"), []byte("-"), []byte("count"), []byte("1")})
		if !ok {
			return false
		}
		q.ids[i] = []byte("0")
		if entries, _, _ := resp.ParseReply(reply); entries.Len > 0 {
			newest := entries.Next()
			q.ids[i] = slices.Clone(newest.Next().Bytes)
		}
	}
	return true
}

// Unmet reports whether a program is in mode Ready, and its reply says that nobody can be served.
func (p *Program) Unmet(reply []byte) bool { return p.Mode == Ready && string(reply) == ":0\r\n" }

// everyone is the count of a condition that serves any number, or that gives them all an error.
const everyone = math.MaxInt32

// runReady replies with the number of commands that a Wait's Condition can now serve.
func (r *Runner) runReady(condition [][]byte) error {
	defer r.abandonObjects()
	if len(condition) < 2 {
		return errMalformed
	}
	ready := 0
	if k := slices.Index(kindNames[:], string(condition[0])); k >= 0 {
		for _, key := range condition[1:] {
			if o := r.open(key); o.kind == kind(k) {
				ready += o.count
			}
		}
		return r.count(ready)
	}
	q, err := parseStreamRead(condition)
	for i := range q.keys {
		switch p, err := q.open(r, i); {
		case err != nil && (q.grouped || p.stream != nil && (p.fed || p.lacksFeedOf(p.after))): // its stream, its group or its place has gone
			ready = everyone
		case err != nil || p.unread().count() == 0:
		case !q.grouped:
			ready = everyone
		default:
			ready += 1 + (p.unread().count()-1)/orUnlimited(q.count)
		}
	}
	if err != nil {
		return err
	}
	return r.count(ready)
}
