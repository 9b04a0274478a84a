package command

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
)

// A write's time includes committing and applying its effects, and logged-B is
// their size.

// BenchmarkShop has the reference workload's keys, ids and sizes.
func BenchmarkShop(b *testing.B) {
	const user = "us-west/u123456"
	item, order := strings.Repeat("i", 48), strings.Repeat("o", 600)
	keyed := strings.NewReplacer("@", ":{"+user+"}").Replace
	for _, c := range []struct {
		name string
		p    *Program
	}{
		{"balance", program(Single, keyed("get balance@"))},
		{"cart-of-3", program(Single, keyed("hgetall cart@"))},
		{"cart-of-30", program(Single, keyed("hgetall full@"))},
		{"cart-set", program(Single, keyed("hset cart@ 1 "+item))},
		{"top-up", withID("id", keyed("incrby balance@ 500"))},
		{"checkout", withID("id", keyed("hs.require balance@ >= 500; decrby balance@ 500; set order@:7 "+order+"; del cart@"))},
	} {
		b.Run(c.name, func(b *testing.B) {
			h := newHome(b)
			h.enter([]byte(user))
			h.do(keyed("set balance@ 100000000000"))
			for i := range 30 {
				h.do(keyed(fmt.Sprint("hset full@ ", i, " ", item)))
				h.do(keyed(fmt.Sprint("hset cart@ ", i%3, " ", item)))
			}
			h.measure(b, func(i int) *Program {
				if c.p.Once != nil {
					c.p.Once = strconv.AppendInt(c.p.Once[:0], 1e11+int64(i), 10)
				}
				return c.p
			})
		})
	}
}

// In these commands, # is the number of a member, and @ a value of 64 KiB. Those
// that change the size come in pairs that keep it.
func BenchmarkHash(b *testing.B) {
	benchmarkFamily(b, "hset", []string{"hget k m#", "hset k m# #", "hrandfield k", "hscan k 0"}, "hgetall k", "copy k c replace")
}

func BenchmarkSet(b *testing.B) {
	benchmarkFamily(b, "sadd", []string{"sismember k m#", "srem k m#;sadd k m#", "srandmember k"},
		"smembers k", "sinter k k", "sunionstore c k k")
}

func BenchmarkList(b *testing.B) {
	benchmarkFamily(b, "rpush", []string{"lindex k #", "lrange k -10 -1", "lset k # a#;lset k # m#", "lpop k;rpush k m#", "lpush k m#;ltrim k 0 -2"},
		"lpos k absent", "copy k c replace")
}

func BenchmarkSortedSet(b *testing.B) {
	benchmarkFamily(b, "zadd", []string{
		"zscore k m#", "zrank k m#", "zcount k # +inf", "zrange k # #", "zrevrange k 0 9 withscores",
		"zincrby k 1 m#", "zincrby k 1000 m#", "zrem k m#;zadd k # m#",
	}, "zrange k 0 -1", "zunionstore c 2 k k")
}

// BenchmarkManyNames has commands on twenty keys or members, of more than the processor's cache holds.
func BenchmarkManyNames(b *testing.B) {
	const members = 500_000
	h := newHome(b)
	h.fill("hset", "k", members)
	for i := range members {
		h.do(fmt.Sprint("set m", i, " ", i))
	}
	for _, start := range []string{"mget", "exists", "hmget k"} {
		b.Run(start, func(b *testing.B) {
			programs := make([]*Program, 20_000)
			for i := range programs {
				text := start
				for j := range 20 {
					text += fmt.Sprint(" m", engine.Mix(uint64(20*i+j))%members)
				}
				programs[i] = program(Single, text)
			}
			h.measure(b, func(i int) *Program { return programs[i%len(programs)] })
		})
	}
}

func BenchmarkLargeValues(b *testing.B) {
	h := newHome(b)
	for _, text := range []string{
		"set s @", "get s", "setrange s 5 x;setrange s 5 y", "expire s 100", "getrange s 0 -1", "hset h f @", "hget h f", "hgetall h", "hset h g small", "rpush l @;rpush l @;lpop l;lpop l",
	} {
		h.measureText(b, text, 1)
	}
}

// benchmarkFamily times commands on a few members, and then those that read a
// whole collection, which stop at 10,000.
func benchmarkFamily(b *testing.B, fill string, partial []string, whole ...string) {
	for _, members := range []int{10, 100, 1000, 10_000, 1_000_000} {
		b.Run(strconv.Itoa(members), func(b *testing.B) {
			h := newHome(b)
			h.fill(fill, "k", members)
			texts := partial
			if members <= 10_000 {
				texts = slices.Concat(partial, whole)
			}
			for _, text := range texts {
				h.measureText(b, text, members)
			}
		})
	}
}

func (h *home) measureText(b *testing.B, text string, members int) {
	b.Run(text, func(b *testing.B) {
		var programs []*Program
		for i := range min(members, 20_000) {
			number := strconv.FormatUint(engine.Mix(uint64(i))%uint64(members), 10)
			filled := strings.ReplaceAll(strings.ReplaceAll(text, "#", number), "@", largeValue)
			for line := range strings.SplitSeq(filled, ";") {
				programs = append(programs, program(Single, line))
			}
		}
		h.measure(b, func(i int) *Program { return programs[i%len(programs)] })
	})
}

var largeValue = strings.Repeat("v", 64<<10)

func (h *home) measure(b *testing.B, next func(i int) *Program) {
	b.ReportAllocs()
	reads := len(next(0).Commands) == 1 && Lookup(next(0).Commands[0][0]).Flags&ReadOnly != 0
	logged := 0
	for i := 0; b.Loop(); i++ {
		if reads {
			h.read(next(i))
		} else {
			h.write(next(i))
			logged += len(h.effects)
		}
		if h.reply[0] == '-' {
			b.Fatalf("%s", h.reply)
		}
	}
	b.ReportMetric(float64(logged)/float64(b.N), "logged-B")
}
