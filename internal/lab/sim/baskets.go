package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// basketItems are too many for a set to be stored in one piece, or filled in a brief run.
const basketItems = 150

// A basket is a set that is filled and emptied in turn, beside a count of those turns. Others watch it,
// often while it is missing. It is in a partition that the workload moves about, but outside the history.
type basket struct {
	*workload
	partition, key, turns string
}

func (l *workload) startBasket() {
	name := pick(l.random, l.partitions...)
	b := &basket{l, name, "basket{" + name + "}", "turns{" + name + "}"}
	for _, step := range []func(){b.turn, b.watch, b.watch} {
		var again func()
		again = func() {
			step()
			l.after(l.between(0, 300*millisecond), func() { l.later(again) })
		}
		l.later(again)
	}
}

// ask runs a program, and passes on its reply if it is answered.
func (b *basket) ask(via *process, stream call.Stream, kind call.Kind, p command.Program, text string, then func(reply []byte)) {
	c := b.callFor(&request{Op: history.Op{Kind: history.Route, Partition: b.partition}, stream: stream})
	for line := range strings.SplitSeq(text, ";") {
		p.Commands = append(p.Commands, bytes.Fields([]byte(line)))
	}
	c.Kind, c.Program = kind, p
	c.Done = func(c *call.Call) {
		if c.Outcome == call.Answered && !b.stopped {
			b.after(microsecond, func() { then(c.Reply) })
		}
	}
	if l := via.life; l != nil {
		l.do(func() { l.deliver(l.host.Prepare(c)) })
	}
}

func elementsOf(reply []byte) []resp.Value {
	v, _, _ := resp.ParseReply(reply)
	return slices.Collect(v.Elements())
}

// turn fills the basket if it is missing. It then empties it under ONCE, and repeats that in the other protocol.
func (b *basket) turn() {
	via, fill := pick(b.random, b.processes...), "HS.REQUIRE "+b.key+" MISSING; INCR "+b.turns+"; SADD "+b.key
	for i := range basketItems {
		fill += " " + strconv.Itoa(i)
	}
	id := []byte("basket" + strconv.FormatUint(b.nextStream(), 10))
	empty := "HS.REQUIRE " + b.key + " EXISTS; INCR " + b.turns + "; SPOP " + b.key + " " + strconv.Itoa(basketItems)
	b.ask(via, 0, call.Write, command.Program{Mode: command.Atomic}, fill, func([]byte) {
		b.ask(via, 0, call.Write, command.Program{Mode: command.Atomic, Once: id}, empty, func(reply []byte) {
			first := elementsOf(reply)
			if len(first) == 0 {
				return
			} else if first[1].Int%2 != 0 || first[2].Len != basketItems {
				b.failf("a basket was emptied wrongly\n  %.200q", reply)
			}
			repeat := command.Program{Mode: command.Atomic, Once: id, RESP3: true}
			b.ask(pick(b.random, b.processes...), 0, call.Write, repeat, empty, func(again []byte) {
				if b.cover("a basket was emptied"); !bytes.Equal(bytes.Replace(again, []byte("~"), []byte("*"), 1), reply) {
					b.failf("a repeat emptied a basket differently\n  %.200q, and then %.200q", reply, again)
				}
			})
		})
	})
}

// watch reads the count of turns behind a WATCH of the basket, and again in its transaction.
func (b *basket) watch() {
	via, stream := pick(b.random, b.processes...), call.Stream(b.nextStream())
	life := via.life
	ask := func(kind call.Kind, p command.Program, text string, then func([]byte)) {
		if via.life == life {
			b.ask(via, stream, kind, p, text, then)
		}
	}
	ask(call.Read, command.Program{Mode: command.Versions}, b.key, func(versions []byte) {
		w := command.Watch{Key: []byte(b.key), Version: binary.BigEndian.Uint64(versions), Since: binary.BigEndian.Uint64(versions[8:])}
		ask(call.Read, command.Program{Mode: command.Atomic}, "GET "+b.turns, func(read []byte) {
			exec := command.Program{Mode: command.Multi, Watches: []command.Watch{w}}
			b.after(b.between(0, 500*millisecond), func() {
				ask(pick(b.random, call.StrongRead, call.Write), exec, "GET "+b.turns+"; SCARD "+b.key, func(reply []byte) {
					b.judge(w, elementsOf(read)[0], elementsOf(reply))
				})
			})
		})
	})
}

func (b *basket) judge(w command.Watch, before resp.Value, exec []resp.Value) {
	if len(exec) == 0 {
		b.cover("a watched transaction failed")
		return
	} else if w.Version == 0 {
		b.cover("a missing key stayed so under its watch")
	}
	if turns, _ := strconv.Atoi(string(exec[0].Bytes)); !bytes.Equal(before.Bytes, exec[0].Bytes) || exec[1].Int != int64(turns%2*basketItems) {
		b.failf("a transaction ran although its watched key had changed\n  %s was at turn %s, and then %v", b.key, before, exec)
	}
}
