package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// These tests cover the layout. What commands mean is tested against Valkey
// itself, in test/differential.

func texts(v resp.Value) (all []string) {
	for element := range v.Elements() {
		all = append(all, string(element.Bytes))
	}
	return all
}

func TestAFullCartIsOneRecord(t *testing.T) {
	h := newHome(t)
	for i := range 30 {
		h.do(fmt.Sprintf("hset cart item-%d %0100d", i, i))
	}
	if n := h.stored(store.Members); n != 0 {
		t.Errorf("the cart is spread over %d entries", n)
	}
}

func TestListAgreesWithASlice(t *testing.T) {
	h, random := newHome(t), rand.New(rand.NewPCG(1, 2))
	var model []string
	for step := range 4000 {
		element := strconv.Itoa(step) + strings.Repeat("x", []int{0, 30, 200, 2 * engine.LeafBytes}[random.IntN(4)])
		at := random.IntN(len(model) + 1)
		switch choice := random.IntN(100); {
		case at == len(model) || choice < 20:
			h.do("rpush l " + element)
			model = append(model, element)
		case choice < 40:
			h.do("lpush l " + element)
			model = slices.Insert(model, 0, element)
		case choice < 48:
			h.check("lpop l", fmt.Sprint("$", len(model[0]), " ", model[0]))
			model = model[1:]
		case choice < 56:
			h.do("rpop l")
			model = model[:len(model)-1]
		case choice < 80:
			h.do("linsert l before " + model[at] + " " + element)
			model = slices.Insert(model, at, element)
		case choice < 90:
			h.do(fmt.Sprint("lset l ", at, " ", element))
			model[at] = element
		case choice < 99 || step%4 != 0:
			h.do("lrem l -1 " + model[at])
			model = slices.Delete(model, at, at+1)
		default:
			end := at + random.IntN(len(model)-at)
			h.do(fmt.Sprint("ltrim l ", at, " ", end))
			model = model[at : end+1]
		}
		if step%20 == 0 && !slices.Equal(texts(h.do("lrange l 0 -1")), model) {
			t.Fatalf("the list differs after step %d", step)
		}
	}
	h.do("lset l 0 small")
	h.do("ltrim l 0 0")
	if n := h.stored(store.Members); n != 0 {
		t.Errorf("%d pages leaked", n)
	}
}

func TestSortedSetAgreesWithASlice(t *testing.T) {
	h, random := newHome(t), rand.New(rand.NewPCG(3, 4))
	var model []layout.Entry
	for range 20_000 {
		score, name := random.IntN(500), strconv.Itoa(random.IntN(5000))
		member := layout.Entry{Name: []byte(name), Value: layout.AppendScore(nil, float64(score))}
		model = slices.DeleteFunc(model, func(e layout.Entry) bool { return string(e.Name) == name })
		if random.IntN(4) == 0 {
			h.do("zrem z " + name)
			continue
		}
		h.do(fmt.Sprint("zadd z ", score, " ", name))
		rank, _ := slices.BinarySearchFunc(model, member, engine.CompareScored)
		model = slices.Insert(model, rank, member)
		h.check("zrank z "+name, fmt.Sprint(":", rank))
	}
	for rank, name := range texts(h.do("zrange z 0 -1")) {
		if name != string(model[rank].Name) {
			t.Fatalf("rank %d is %s, want %s", rank, name, model[rank].Name)
		}
	}
	h.check("zremrangebyrank z 1 -1", fmt.Sprint(":", len(model)-1))
	if n := h.stored(store.Members); n != 1 {
		t.Errorf("one member has %d entries", n)
	}
}

func TestWorkDoesNotGrowWithTheCollection(t *testing.T) {
	h := newHome(t)
	for _, name := range []string{"hset", "sadd", "rpush", "zadd"} {
		h.fill(name, name[:1], 50_000)
	}
	for _, text := range []string{
		"hset h m7 v", "hdel h m8", "hrandfield h", "hscan h 0", "spop s", "srandmember s", "sadd s new",
		"lindex r 25000", "lset r 25000 v", "lpush r v", "rpop r", "lrange r 30000 30009",
		"zrank z m25000", "zcount z 100 40000", "zrange z 25000 25009", "zincrby z 9000 m7", "zpopmin z", "zrandmember z",
		"rename z y", "expire y 100", "del y h s r",
	} {
		reply := h.do(text)
		if steps := engine.MaxHomeSteps - h.runner.StepsLeft; steps > 32 || len(h.effects) > 3000 || reply.IsError() {
			t.Errorf("%s: %d steps, %d bytes written, reply %v", text, steps, len(h.effects), reply)
		}
	}
	if n := h.stored(store.Members) + h.stored(store.Records); n != 0 {
		t.Errorf("%d entries remain", n)
	}
}

func TestAQueueRarelyTouchesItsTree(t *testing.T) {
	const n = 5000
	h := newHome(t)
	h.fill("rpush", "l", n)
	steps := 0
	for i := range 2 * n {
		element := fmt.Sprint("m", i%n)
		h.expect(program(Atomic, "lpop l; rpush l "+element), fmt.Sprintf("*2 $%d %s :%d", len(element), element, n))
		steps += engine.MaxHomeSteps - h.runner.StepsLeft
	}
	if average := float64(steps) / (2 * n); average > 7 { // each command reads, edits and writes the record
		t.Errorf("a pop and a push take %.1f steps", average)
	}
}

func TestAHugeElementIsLoggedOnce(t *testing.T) {
	h := newHome(t)
	element := strings.Repeat("v", layout.MaxValueBytes)
	for i, name := range []string{"rpush", "rpush", "lpush"} {
		h.check(name+" l "+element, fmt.Sprint(":", i+1))
		if len(h.effects) > layout.MaxValueBytes+engine.LeafBytes {
			t.Errorf("push %d wrote %d bytes", i, len(h.effects))
		}
	}
}

func TestDrawsReachEveryMemberAboutEqually(t *testing.T) {
	const members, rounds = 200, 200
	h := newHome(t)
	h.fill("sadd", "s", members)
	drawn := map[string]int{}
	for range members * rounds {
		drawn[string(h.do("srandmember s").Bytes)]++
	}
	for i := range members {
		if n := drawn[fmt.Sprint("m", i)]; n < rounds/3 || n > rounds*3 {
			t.Errorf("m%d was drawn %d times, want about %d", i, n, rounds)
		}
	}
}

func TestMembersThatShareABucket(t *testing.T) {
	h := newHome(t)
	h.fill("hset", "h", 200)
	o := engine.Object{Record: h.recordOf("h")}
	var a, b string
	for i, seen := 0, map[uint32]string{}; a == ""; i++ {
		b = strconv.Itoa(i)
		hash := o.Hash([]byte(b))
		a, seen[hash] = seen[hash], b
	}
	h.check("hset h "+a+" 1 "+b+" 2 "+a+" 3", ":2")
	h.check("hmget h "+a+" "+b, "*2 $1 3 $1 2")
	h.check("hdel h "+a, ":1")
	h.check("hmget h "+a+" "+b, "*2 $-1 $1 2")
}

func TestScoresAndDecimalsPrintAsInValkey(t *testing.T) {
	h := newHome(t)
	for _, text := range []string{"0", "-1.5", "1e+21", "1e-7", "0.000001", "0.0012345678", "1.2345678e-4", "1.234567e-5", "4611686018427387904", "-inf"} {
		h.do("zadd z " + text + " m")
		if got := h.do("zscore z m").Bytes; string(got) != text {
			t.Errorf("%s prints as %s", text, got)
		}
	}
	h.check("incrbyfloat f 0.1", "$3 0.1")
	h.check("incrbyfloat f 0.2", "$3 0.3")
	h.check("incrbyfloat f 1e5000", "-"+string(errNotFloat))
}

func TestPagesThatEndAsTheyBeganAreNotLogged(t *testing.T) {
	h := newHome(t)
	h.fill("zadd", "z", 50_000)
	h.fill("rpush", "l", 50_000)
	for _, text := range []string{"zincrby z 0.5 m25001", "lset l 25001 v"} {
		h.do(text)
		pages := bytes.Count(h.effects, append(layout.AppendID(nil, h.recordOf(strings.Fields(text)[1]).ID), layout.PageTag))
		if pages != 1 {
			t.Errorf("%s logged %d pages, not just its leaf", text, pages)
		}
	}
}

func TestAStoredResultIsWrittenWithoutReadingIt(t *testing.T) {
	const n = 5000
	h := newHome(t)
	h.fill("zadd", "z", n)
	h.check("zrangestore c z 0 -1 rev", fmt.Sprint(":", n))
	if steps := engine.MaxHomeSteps - h.runner.StepsLeft; steps > n+n/3 {
		t.Errorf("storing %d members took %d steps", n, steps)
	}
	h.expect(program(Atomic, "zrank c m4000; zscore c m17; zrange c -1 -1"), "*3 :4000 $2 17 *1 $5 m4999")
}

func TestLongNamesCountAsMoreWork(t *testing.T) {
	h := newHome(t)
	h.do("sadd s " + strings.Repeat("m", layout.MaxValueBytes))
	for _, name := range []string{"sunionstore", "sinterstore"} {
		h.check(name+" c"+strings.Repeat(" s", 500), "-"+string(engine.ErrTooManySteps))
	}
}

func TestManyKeysAreNotHeldOpen(t *testing.T) {
	h := newHome(t)
	h.check("sunion"+strings.Repeat(" s", maxOperands+1), "-"+string(errTooManyKeys))
	p := program(Single, "lmpop 1000"+strings.Repeat(" l", 1000)+" left")
	if allocations := testing.AllocsPerRun(5, func() { h.write(p) }); allocations > 10 {
		t.Errorf("a pop from 1000 missing lists made %v allocations", allocations)
	}
}
