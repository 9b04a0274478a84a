package command

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// A write's time includes committing and applying its effects, and logged-B is
// their size.

func BenchmarkShop(b *testing.B) {
	item := strings.Repeat("i", 60)
	for _, c := range []struct {
		name string
		p    *Program
	}{
		{"balance", program(Single, "get balance")},
		{"cart-of-3", program(Single, "hgetall cart")},
		{"cart-of-30", program(Single, "hgetall full")},
		{"cart-set", program(Single, "hset cart 1 "+item)},
		{"top-up", once("id", "incrby balance 500")},
		{"checkout", once("id", checkout)},
	} {
		b.Run(c.name, func(b *testing.B) {
			h := newHome(b)
			h.do("set balance 1000000000000")
			for i := range 30 {
				h.do(fmt.Sprint("hset full ", i, " ", item))
				h.do(fmt.Sprint("hset cart ", i%3, " ", item))
			}
			h.measure(b, func(i int) *Program {
				if c.p.Once != nil {
					c.p.Once = strconv.AppendInt(c.p.Once[:0], int64(i), 10)
				}
				return c.p
			})
		})
	}
}

// In these commands, # is the number of a member. Those that change the size
// come in pairs that keep it.
func BenchmarkHash(b *testing.B) {
	benchmarkFamily(b, "hset", "hget k m#", "hset k m# #", "hrandfield k", "hscan k 0")
}

func BenchmarkSet(b *testing.B) {
	benchmarkFamily(b, "sadd", "sismember k m#", "srem k m#;sadd k m#", "srandmember k")
}

func BenchmarkList(b *testing.B) {
	benchmarkFamily(b, "rpush", "lindex k #", "lrange k -10 -1", "lset k # m#", "lpop k;rpush k m#")
}

func BenchmarkSortedSet(b *testing.B) {
	benchmarkFamily(b, "zadd", "zscore k m#", "zrank k m#", "zcount k # +inf", "zrange k # #", "zincrby k 1000 m#")
}

func benchmarkFamily(b *testing.B, fill string, texts ...string) {
	for _, members := range []int{10, 1_000_000} {
		b.Run(strconv.Itoa(members), func(b *testing.B) {
			h := newHome(b)
			h.fill(fill, "k", members)
			for _, text := range texts {
				var programs []*Program
				for i := range uint64(20_000) {
					number := strconv.FormatUint(mix(i)%uint64(members), 10)
					for line := range strings.SplitSeq(strings.ReplaceAll(text, "#", number), ";") {
						programs = append(programs, program(Single, line))
					}
				}
				b.Run(strings.Fields(text)[0], func(b *testing.B) {
					h.measure(b, func(i int) *Program { return programs[i%len(programs)] })
				})
			}
		})
	}
}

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
