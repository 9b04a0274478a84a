package command

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func (h *home) words(words ...any) string {
	var args [][]byte
	for _, word := range words {
		args = append(args, fmt.Appendf(nil, "%s", word))
	}
	return string(h.write(&Program{Commands: [][][]byte{args}}))
}

// load runs HS.LOAD as a whole restore does: with a deadline, behind the cluster's fence.
func (h *home) load(words ...any) string {
	defer func(fenced bool) { h.env.Fenced = fenced }(h.env.Fenced)
	h.env.Fenced = true
	return h.words(slices.Concat([]any{"HS.LOAD"}, words, []any{fmt.Sprint(h.env.NowMillis + 20_000)})...)
}

func (h *home) contents() []byte {
	snapshot := h.shard.Snapshot()
	defer snapshot.Close()
	effects, _, _ := snapshot.Chunk(nil, 1<<30)
	return effects
}

// loadable returns each of the writes that a restore would make of the home's data.
func (h *home) loadable() (pieces [][]byte) {
	for _, w := range restores.Loadable(h.contents(), nil, h.env.NowMillis).Writes {
		pieces = append(pieces, store.AppendPut(nil, w))
	}
	return pieces
}

func TestLoadsMayComeInAnyOrderAndTwice(t *testing.T) {
	source, target := newHome(t), newHome(t)
	for i := range 300 {
		n := fmt.Sprint(i)
		source.words("HSET", "{p}hash", n, n)
		source.words("ZADD", "{p}ranks", n, n)
		source.words("SADD", "{p}set", n)
		source.words("XADD", "{p}stream", "*", n, n)
		source.words("RPUSH", "{p}list", strings.Repeat(n, 50))
		source.words("APPEND", "{p}text", strings.Repeat(n, 500))
	}
	source.words("SET", "{p}order", strings.Repeat("x", 600))
	source.words("SET", "{p}photo", strings.Repeat("x", 90_000))
	source.words("EXPIRE", "{p}hash", "100")
	pieces := source.loadable()
	backward := slices.Clone(pieces)
	slices.Reverse(backward)
	for nonce, order := range slices.Repeat([][][]byte{slices.Concat(backward, pieces), slices.Concat(pieces, backward)}, 2) {
		target.load("{p}", "0", "0", restores.LoadClear, "*")
		for _, piece := range order {
			if reply := target.load("{p}", fmt.Sprint(nonce), "0", restores.LoadPut, piece); reply != "+OK\r\n" {
				t.Fatalf("a load gives %q", reply)
			}
		}
		for _, read := range [][]any{
			{"HGETALL", "{p}hash"}, {"HGET", "{p}hash", "7"}, {"PTTL", "{p}hash"}, {"ZSCORE", "{p}ranks", "9"}, {"ZRANGE", "{p}ranks", "0", "-1"},
			{"LRANGE", "{p}list", "0", "-1"}, {"GET", "{p}text"}, {"GET", "{p}order"},
		} {
			if got, want := target.words(read...), source.words(read...); got != want {
				t.Errorf("%s gives %.80q, not %.80q", read, got, want)
			}
		}
	}
}

func TestAnErasureFindsWhatARestoreLeftUnfinished(t *testing.T) {
	source := newHome(t)
	for i := range 30 {
		source.words("RPUSH", "{p}list", strings.Repeat("secret", 500))
		source.words("HSET", "{p}hash", fmt.Sprint(i), strings.Repeat("secret", 500))
	}
	pieces := source.loadable()
	for killedAt := range len(pieces) + 1 {
		target := newHome(t)
		for _, piece := range pieces[:killedAt] {
			target.load("{p}", "1", "0", restores.LoadPut, piece)
		}
		if killedAt == len(pieces) && bytes.Contains(target.contents(), []byte(layout.LoadingPrefix)) {
			t.Error("a finished restore has left its loading list")
		}
		if target.words("HS.ERASE", "{p}"); bytes.Contains(target.contents(), []byte("secret")) {
			t.Fatalf("after %d pieces and an erasure, members remain", killedAt)
		}
	}
}

func TestALoadRevivesNoErasedReply(t *testing.T) {
	source, target := newHome(t), newHome(t)
	order := program(Single, "getset {p}address none")
	order.Once = []byte("order")
	source.words("HS.ERASE", "{p}")
	unpurged := source.contents()
	source.words("SET", "{p}address", "secret")
	source.write(order)
	source.words("HS.ERASE", "{p}")
	for _, w := range restores.Loadable(slices.Concat(unpurged, source.contents()), nil, source.env.NowMillis).Writes {
		target.load("{p}", "1", fmt.Sprint(2*source.env.NowMillis), restores.LoadPut, store.AppendPut(nil, w))
	}
	if target.expect(order, "-ERASED …"); bytes.Contains(target.contents(), []byte("secret")) {
		t.Error("the reply has been stored")
	}
}

func TestALoadThatAddsOverwritesNothing(t *testing.T) {
	source, target := newHome(t), newHome(t)
	source.words("SET", "{p}cart", "old")
	for _, want := range []string{"+OK", "-" + engine.ExistsCode} {
		if reply := target.load("{p}", "1", "0", restores.LoadAdd, source.loadable()[0]); !strings.HasPrefix(reply, want) {
			t.Errorf("the load gives %q, not %q", reply, want)
		}
	}
}

func TestNoPartitionPassesForAReservedOne(t *testing.T) {
	for name, key := range map[string]string{"": "stray", "a}": "a}stray"} {
		if env := (engine.Env{Partition: []byte(name)}); env.Holds([]byte(key)) {
			t.Errorf("a script or a load in partition %q may write %q", name, key)
		}
	}
}

// FuzzLoad changes one of the writes of a restore. The value may come out wrong, but no command may panic or loop on it.
func FuzzLoad(f *testing.F) {
	source := seedHome(f)
	for i := range 150 {
		source.words("XADD", "x2", fmt.Sprint(i+1), "f", strings.Repeat("v", 100))
	}
	source.do("xadd x1 1 f v; xgroup create x1 g 0; xgroup create x2 g 0; xreadgroup group g c count 90 streams x1 x2 > >")
	var writes []store.Write
	for w := range store.Writes(source.contents()) {
		if w.Space != store.Members || binary.BigEndian.Uint64(w.Key) != 0 {
			if _, id := layout.Owner(w.Slot, w.Space, w.Key); id == 0 {
				w.Key = layout.AppendRecordKey(nil, append([]byte("{p}"), w.Key[layout.HashBytes:]...))
			}
			if writes = append(writes, w); len(w.Value) > 100 || w.Space != store.Members {
				f.Add(uint(len(writes)-1), uint(12), []byte{0xff})
			}
		}
	}
	p := program(Multi, strings.ReplaceAll("getrange @long 8000 8500; setrange @long 17000 x; hgetall @h2; hset @h2 a b; hdel @h2 m1; hrandfield @h2 2; hscan @h2 0;"+
		"hgetall @h1; spop @s2 2; sunion @s1 @s2; lrange @r2 0 -1; lindex @r2 -2; linsert @r2 before m9 x; lpop @r2 70; rpop @r2 70; rpush @r2 a; lpop @r1 2;"+
		"zadd @z2 1 a; zrank @z2 m1; zrange @z2 0 -1 rev; zremrangebyscore @z2 1 50; zpopmax @z1; copy @z2 @c; dump @z2; dump @h2; dump @r2; dump @x2; dump @x1;"+
		"xrange @x2 - +; xinfo stream @x2 full; xinfo stream @x1 full; xpending @x2 g; xautoclaim @x2 g d 0 0; xack @x2 g 3; xreadgroup group g c streams @x2 >;"+
		"xadd @x2 * f v; xdel @x2 7; xtrim @x2 maxlen 3; xgroup destroy @x2 g; xadd @x1 maxlen 1 * f v; hs.erase p", "@", "{p}"))
	f.Fuzz(func(t *testing.T, which, at uint, change []byte) {
		var effects []byte
		for i, w := range writes {
			if uint(i) == which%uint(len(writes)) {
				at %= uint(len(w.Value) + 1)
				w.Value = slices.Concat(w.Value[:at], change, w.Value[min(int(at)+len(change), len(w.Value)):])
			}
			effects = store.AppendPut(effects, w)
		}
		h := newHome(t)
		h.load("{p}", "1", "0", restores.LoadPut, effects)
		for _, command := range p.Commands {
			h.write(&Program{Commands: [][][]byte{command}})
		}
	})
}

// lostValue is what a store has in place of a value that a patch did not fit.
var lostValue = "\x00a patch did not fit \x9c\x41\xe7\x05\xb8\x6d\x2f\xd3\x7a\x18\xc6" + strings.Repeat("h", delta.HashBytes)

func TestALoadTakesOnlyItsPartitionsRecords(t *testing.T) {
	source, target := newHome(t), newHome(t)
	source.words("SET", "{p}own", "1")
	own := source.loadable()[0]
	put := func(space store.Space, key []byte, value string) []byte {
		return slices.Concat(own, store.AppendPut(nil, store.Write{Slot: target.slot, Space: space, Key: key, Value: []byte(value)}))
	}
	record := string((&layout.Record{Kind: layout.StringKind, Version: 1}).Append(nil))
	for name, effects := range map[string][]byte{
		"cut short":          own[:len(own)-1],
		"another's key":      put(store.Records, layout.AppendRecordKey(nil, []byte("{q}k")), record),
		"no key":             put(store.Records, nil, record),
		"no record":          put(store.Records, layout.AppendRecordKey(nil, []byte("{p}k")), "x"),
		"a lost member":      put(store.Members, []byte("12345678p"), lostValue),
		"a header":           put(store.Headers, []byte("p"), "x"),
		"a deadline":         put(store.Members, layout.AppendDeadlineKey(nil, 1, []byte("{p}k")), ""),
		"another's erasure":  put(store.Members, layout.AppendTombstoneKey(nil, []byte("q")), "1"),
		"another's ONCE id":  put(store.Outcomes, layout.AppendField(nil, []byte("q")), record),
		"a malformed result": put(store.Outcomes, layout.AppendField(nil, []byte("p")), ""),
	} {
		if reply := target.load("{p}", "1", "0", restores.LoadPut, effects); !strings.HasPrefix(reply, "-ERR HS.LOAD") || len(target.effects) > 0 {
			t.Errorf("%s: the load gives %q, with %d bytes of effects", name, reply, len(target.effects))
		}
	}
	target.words("HS.ERASE", "{p}")
	if reply := target.load("{p}", "1", "0", restores.LoadPut, own); !strings.HasPrefix(reply, "-"+engine.ErasedCode) {
		t.Errorf("after an erasure, a load gives %q", reply)
	}
}
