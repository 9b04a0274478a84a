package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/store"
)

func (h *home) words(words ...any) string {
	var args [][]byte
	for _, word := range words {
		args = append(args, fmt.Appendf(nil, "%s", word))
	}
	return string(h.write(&Program{Commands: [][][]byte{args}}))
}

// loadable returns each of the writes that a restore would make of the home's data.
func (h *home) loadable() (pieces [][]byte) {
	snapshot := h.shard.Snapshot()
	defer snapshot.Close()
	effects, _, _ := snapshot.Chunk(nil, 1<<30)
	writes, _, _ := Loadable(effects, nil, h.env.NowMillis)
	for _, w := range writes {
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
		source.words("RPUSH", "{p}list", strings.Repeat(n, 50))
		source.words("APPEND", "{p}text", strings.Repeat(n, 500))
	}
	source.words("SET", "{p}order", strings.Repeat("x", 600))
	source.words("EXPIRE", "{p}hash", "100")
	pieces := source.loadable()
	backward := slices.Clone(pieces)
	slices.Reverse(backward)
	for nonce, order := range [][][]byte{slices.Concat(backward, pieces), slices.Concat(pieces, backward)} {
		target.words("HS.LOAD", "{p}", "0", "0", LoadClear, "*")
		for _, piece := range order {
			if reply := target.words("HS.LOAD", "{p}", fmt.Sprint(nonce), "0", LoadPut, piece); reply != "+OK\r\n" {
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

func TestALoadTakesOnlyItsPartitionsRecords(t *testing.T) {
	source, target := newHome(t), newHome(t)
	source.words("SET", "{p}own", "1")
	own := source.loadable()[0]
	put := func(space store.Space, key []byte, value string) []byte {
		return slices.Concat(own, store.AppendPut(nil, store.Write{Slot: target.slot, Space: space, Key: key, Value: []byte(value)}))
	}
	record := string((&record{kind: stringKind, version: 1}).append(nil))
	for name, effects := range map[string][]byte{
		"cut short":          own[:len(own)-1],
		"another's key":      put(store.Records, AppendRecordKey(nil, []byte("{q}k")), record),
		"no key":             put(store.Records, nil, record),
		"no record":          put(store.Records, AppendRecordKey(nil, []byte("{p}k")), "x"),
		"a header":           put(store.Headers, []byte("p"), "x"),
		"a deadline":         put(store.Members, appendDeadlineKey(nil, 1, []byte("{p}k")), ""),
		"another's erasure":  put(store.Members, appendTombstoneKey(nil, []byte("q")), "1"),
		"another's ONCE id":  put(store.Outcomes, appendField(nil, []byte("q")), record),
		"a malformed result": put(store.Outcomes, appendField(nil, []byte("p")), ""),
	} {
		if reply := target.words("HS.LOAD", "{p}", "1", "0", LoadPut, effects); !strings.HasPrefix(reply, "-ERR HS.LOAD") || len(target.effects) > 0 {
			t.Errorf("%s: the load gives %q, with %d bytes of effects", name, reply, len(target.effects))
		}
	}
	target.words("HS.ERASE", "{p}")
	if reply := target.words("HS.LOAD", "{p}", "1", "0", LoadPut, own); !strings.HasPrefix(reply, "-"+LoadErasedCode) {
		t.Errorf("after an erasure, a load gives %q", reply)
	}
}
