package command

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

func restoring(key, ttl string, payload []byte, options string) *Program {
	words := append([][]byte{[]byte("RESTORE"), []byte(key), []byte(ttl), payload}, bytes.Fields([]byte(options))...)
	return &Program{Commands: [][][]byte{words}}
}

func TestWhatIsDumpedIsRestored(t *testing.T) {
	h, reads := newHome(t), map[string]string{"{p}text": "GET #", "{p}stream": "XINFO STREAM # FULL"}
	for name, read := range map[string]string{"hset": "HGET # m3", "sadd": "SCARD #", "rpush": "LRANGE # 0 -1", "zadd": "ZRANGE # 0 -1 WITHSCORES"} {
		for _, n := range []int{5, 3000} {
			key := fmt.Sprint("{p}", name, n)
			h.fill(name, key, n)
			reads[key] = read
		}
	}
	h.do("SET {p}text " + strings.Repeat("t", 3*engine.ChunkBytes))
	h.do("APPEND {p}text spread")
	h.write(program(Multi, "XADD {p}stream 1 a b; XADD {p}stream 2 c d; XGROUP CREATE {p}stream g 0; XREADGROUP GROUP g w STREAMS {p}stream >; XDEL {p}stream 1"))
	for key, read := range reads {
		h.expect(restoring("{p}copy", "5000", h.do("DUMP "+key).Bytes, "REPLACE"), "+OK")
		h.check("PTTL {p}copy", ":5000")
		if got, want := h.do(strings.Replace(read, "#", "{p}copy", 1)), h.do(strings.Replace(read, "#", key, 1)); got.IsError() || got.String() != want.String() {
			t.Errorf("%s: the copy has %.200s, want %.200s", key, got, want)
		}
	}
	seen := 0
	err := Entries(h.shard, []byte("p"), h.env.NowMillis+6000, func(*rdb.Entry) error {
		seen++
		return nil
	})
	if err != nil || seen != len(reads) {
		t.Errorf("Entries gave %d of %d keys: %v", seen, len(reads), err)
	}
}

func TestARestoreThatFailsChangesNothing(t *testing.T) {
	h := newHome(t)
	h.check("DUMP {p}k", "$-1")
	h.check("SET {p}k kept", "+OK")
	good := rdb.AppendPayload(nil, &rdb.Value{Type: rdb.String, Text: []byte("new")})
	set := func(n int) []byte {
		v := rdb.Value{Type: rdb.Set}
		for i := range n {
			v.Members = append(v.Members, rdb.Member{Name: fmt.Append(nil, i)})
		}
		return rdb.AppendPayload(nil, &v)
	}
	for want, p := range map[string]*Program{
		"-BUSYKEY…":                    restoring("{p}k", "0", good, ""),
		"-ERR syntax error":            restoring("{p}k", "0", good, "REPLACE FREQ 1 IDLETIME 1"),
		"-ERR Invalid FREQ…":           restoring("{p}k", "0", good, "REPLACE FREQ 256"),
		"-ERR Invalid TTL…":            restoring("{p}k", "-1", good, "REPLACE"),
		"-ERR invalid expire time…":    restoring("{p}k", "9223372036854775807", good, "REPLACE"),
		"-ERR DUMP payload version…":   restoring("{p}k", "0", good[2:], "REPLACE"),
		"-ERR Bad data format":         restoring("{p}k", "0", set(0), "REPLACE"),
		"-ERR transaction exceeds…":    restoring("{p}k", "0", set(engine.MaxHomeSteps+1000), "REPLACE"),
		"-ERR string exceeds maximum…": restoring("{p}k", "0", rdb.AppendPayload(nil, &rdb.Value{Type: rdb.String, Text: make([]byte, layout.MaxValueBytes+1)}), "REPLACE"),
	} {
		h.expect(p, want)
		h.check("GET {p}k", "$4 kept")
	}
	h.expect(restoring("{p}k", "1", good, "REPLACE ABSTTL IDLETIME 5"), "+OK")
	h.check("EXISTS {p}k", ":0")
}

func TestNoPayloadIsDumpedThatCrashesAServer(t *testing.T) {
	h := newHome(t)
	h.check("XADD {p}mail 1 body "+strings.Repeat("x", 16378), "$3 1-0")
	h.check("DUMP {p}mail", "-ERR the stream has a field or value of 16378…")
}

func TestAStreamOf90000EntriesIsRestored(t *testing.T) {
	const entries = 90_000
	s := &rdb.StreamValue{LastID: rdb.ID{Millis: entries}, EntriesAdded: entries}
	for i := range uint64(entries) {
		s.Entries = append(s.Entries, rdb.StreamEntry{ID: rdb.ID{Millis: i + 1}, Fields: [][]byte{{'f'}, {'v'}}})
	}
	newHome(t).expect(restoring("{p}s", "0", rdb.AppendPayload(nil, &rdb.Value{Type: rdb.Stream, Stream: s}), ""), "+OK")
}
