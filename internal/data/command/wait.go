package command

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// A Wait is what a blocked command waits for, and how long.
type Wait struct {
	// Timeout is zero for none.
	Timeout time.Duration
	// Condition is the command of a program in mode Ready.
	Condition [][]byte
	// Parts are the Condition for each key by itself. One is the same for all commands that compete for that key's elements.
	Parts [][][]byte
	// Takes is the most elements that the command takes from a key.
	Takes int
	// FromAll says that it takes from every key that has something, and not only from the first.
	FromAll bool
}

// maxParts bounds the reads that one command keeps in progress. The last part has all the remaining keys.
const maxParts = 128

// WaitOf describes a command that Blocks. It reports false for one that is malformed, or has no BLOCK.
func WaitOf(spec *Spec, args [][]byte) (w Wait, blocks bool) {
	if spec.Group == "stream" {
		return streamWait(spec, args)
	}
	keys, k, timeout := spec.Keys(args, nil), layout.ListKind, args[len(args)-1]
	switch w.Takes = 1; {
	case spec.KeyCount > 0:
		timeout = args[1]
		if count, ok := engine.ParseInt(args[len(args)-1]); ok { // which without COUNT is a word such as LEFT
			w.Takes = int(max(count, 1))
		}
	case spec.LastKey > 0: // the second is a destination
		keys = keys[:1]
	}
	if spec.Group == "sorted-set" {
		k = layout.ZsetKind
	}
	head := [][]byte{[]byte(layout.KindNames[k])}
	w.divide(keys, maxParts, func(among []int) [][]byte { return appendAt(head, keys, among) })
	var err error
	w.Timeout, err = parseTimeout(timeout)
	return w, err == nil
}

func streamWait(spec *Spec, args [][]byte) (w Wait, blocks bool) {
	q, err := parseStreamRead(args)
	w.Timeout, w.Takes, w.FromAll = q.timeout, 1, true
	head, parts := [][]byte{[]byte(spec.Name)}, 1 // readers without a group do not compete
	if q.grouped {
		head, parts = append(head, []byte("group"), q.group, nil, []byte("count"), []byte("1")), maxParts
		w.Takes = orUnlimited(q.count)
	}
	head = append(head, []byte("streams"))
	w.divide(q.keys, parts, func(among []int) [][]byte { return appendAt(appendAt(head, q.keys, among), q.ids, among) })
	return w, err == nil && q.blocks
}

// divide sets the Condition and up to so many Parts, given the condition for the keys at any indexes. One for several
// keys has them sorted, so that clients which name them in different orders share it.
func (w *Wait) divide(keys [][]byte, parts int, condition func(among []int) [][]byte) {
	all, last := make([]int, len(keys)), max(0, min(len(keys), parts)-1)
	for i := range all {
		if all[i] = i; i < last {
			w.Parts = append(w.Parts, condition(all[i:i+1]))
		}
	}
	slices.SortFunc(all, func(a, b int) int { return bytes.Compare(keys[a], keys[b]) })
	w.Condition = condition(all)
	w.Parts = append(w.Parts, condition(slices.DeleteFunc(all, func(i int) bool { return i < last })))
}

// appendAt returns a new list of a head, and of the words at some indexes.
func appendAt(head, words [][]byte, indexes []int) [][]byte {
	all := append(make([][]byte, 0, len(head)+len(indexes)), head...)
	for _, i := range indexes {
		all = append(all, words[i])
	}
	return all
}

// NothingYet reports whether a reply is what such a command gives in place of waiting.
func NothingYet(reply []byte) bool {
	return string(reply) == "*-1\r\n" || string(reply) == "$-1\r\n" || string(reply) == "_\r\n"
}

// PinIDs replaces each $ of an XREAD with the ID that it now stands for, so that the command can be run
// again. It asks for those with a function that runs a read, and stops if that reports false.
func PinIDs(args [][]byte, read func(args [][]byte) (reply []byte, ok bool)) bool {
	if !engine.Is(args[0], "xread") {
		return true
	}
	q, _ := parseStreamRead(args)
	pinned := map[string][]byte{}
	for i, id := range q.ids {
		key := q.keys[i]
		if string(id) != "$" {
			continue
		} else if pinned[string(key)] == nil {
			pinned[string(key)] = latestID(key, read)
		}
		if q.ids[i] = pinned[string(key)]; q.ids[i] == nil {
			return false
		}
	}
	return true
}

// latestID returns nil if the read fails. A feed's gaps have IDs too, so its last entry would not do.
func latestID(key []byte, read func(args [][]byte) (reply []byte, ok bool)) []byte {
	words, feed := [][]byte{[]byte("xrevrange"), key, []byte("+"), []byte("-"), []byte("count"), []byte("1")}, bytes.HasPrefix(key, []byte(event.KeyPrefix))
	if feed {
		words = [][]byte{[]byte("xinfo"), []byte("stream"), key}
	}
	reply, ok := read(words)
	if !ok {
		return nil
	}
	for elements, _, _ := resp.ParseReply(reply); elements.Len > 0; {
		if e := elements.Next(); !feed {
			return slices.Clone(e.Next().Bytes)
		} else if string(e.Bytes) == "last-generated-id" {
			return slices.Clone(elements.Next().Bytes)
		}
	}
	return []byte("0")
}

// NoSuchKey reports whether a reply is that error, which is no failure for PinIDs.
func NoSuchKey(reply []byte) bool { return string(reply) == "-"+string(errNoSuchKey)+"\r\n" }

// Unmet reports whether a program is in mode Ready, and its reply says that nobody can be served.
func (p *Program) Unmet(reply []byte) bool { return p.Mode == Ready && string(reply) == ":0\r\n" }

// everyone is the count of a condition that serves any number, or that gives them all an error.
const everyone = math.MaxInt32

// runReady replies with the number of commands that a Wait's Condition can now serve.
func (r *Runner) runReady(condition [][]byte) error {
	defer r.AbandonObjects()
	if len(condition) < 2 {
		return engine.ErrMalformed
	}
	ready := 0
	if k := slices.Index(layout.KindNames[:], string(condition[0])); k >= 0 {
		for _, key := range condition[1:] {
			if o := r.Open(key); o.Kind == layout.Kind(k) {
				ready += o.Count
			}
		}
		return r.count(ready)
	}
	q, err := parseStreamRead(condition)
	for i := range q.keys {
		switch p, err := q.open(r, i); {
		case err != nil && (q.grouped || p.stream != nil && (p.Fed || p.LacksFeedOf(p.after))): // its stream, its group or its place has gone
			ready = everyone
		case err != nil || p.unread().Count() == 0:
		case !q.grouped:
			ready = everyone
		default:
			ready += 1 + (p.unread().Count()-1)/orUnlimited(q.count)
		}
	}
	if err != nil {
		return err
	}
	return r.count(ready)
}
