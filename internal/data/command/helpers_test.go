package command

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var allSlots = topology.SlotRange{End: topology.Slots}

// A home runs programs as a lane's owner does, and applies their effects at once.
type home struct {
	testing.TB
	shard   *store.Bank
	pending *store.Pending
	runner  Runner
	tx      store.Tx
	env     engine.Env
	slot    topology.Slot
	// effects and reply are the latest program's.
	effects, reply []byte
}

func newHome(tb testing.TB) *home { return newHomeIn(tb, store.NewMemory()) }

func newHomeIn(tb testing.TB, s *store.Store) *home {
	shard, _, err := s.Shard(allSlots)
	if err != nil {
		tb.Fatal(err)
	}
	shard.SetWarm(true)
	h := &home{TB: tb, shard: shard, pending: shard.NewPending(), env: engine.Env{NowMillis: 1_800_000_000_000}}
	h.enter([]byte("p"))
	return h
}

// enter makes later programs run in the named partition.
func (h *home) enter(name []byte) { h.env.Partition, h.slot = name, partition.Slot(name) }

func (h *home) write(p *Program) []byte {
	h.env.Seed++
	h.pending.Begin(&h.tx, h.slot)
	h.reply, _ = h.runner.Run(p, &h.tx, h.env, h.reply[:0])
	h.effects = h.pending.Commit(&h.tx, h.env.Seed, h.effects[:0])
	if err := cmp.Or(h.tx.End(), h.shard.Apply(h.effects)); err != nil {
		h.Fatal(err)
	}
	h.pending.Release(h.env.Seed)
	return h.reply
}

func (h *home) read(p *Program) (reply []byte, report engine.Report) {
	h.env.Seed++
	h.shard.Begin(&h.tx, h.slot)
	h.reply, report = h.runner.Run(p, &h.tx, h.env, h.reply[:0])
	if err := h.tx.End(); err != nil {
		h.Fatal(err)
	}
	return h.reply, report
}

// program parses commands that are separated by semicolons.
func program(mode Mode, text string) *Program {
	p := &Program{Mode: mode}
	for line := range strings.SplitSeq(text, ";") {
		p.Commands = append(p.Commands, bytes.Fields([]byte(line)))
	}
	return p
}

// do runs one command, and returns its reply.
func (h *home) do(text string) resp.Value { return h.parse(h.write(program(Single, text))) }

func (h *home) parse(reply []byte) resp.Value {
	h.Helper()
	v, size, err := resp.ParseReply(bytes.Clone(reply))
	if err != nil || size != len(reply) {
		h.Fatalf("malformed reply %.200q", reply)
	}
	return v
}

// expect runs p. want is its reply with spaces for line ends, or if it ends in
// "…", the start of that.
func (h *home) expect(p *Program, want string) {
	h.Helper()
	got := strings.TrimSpace(strings.ReplaceAll(string(h.write(p)), "\r\n", " "))
	if start, open := strings.CutSuffix(want, "…"); got != want && (!open || !strings.HasPrefix(got, start)) {
		h.Fatalf("%.40q: got %.200q, want %q", p.Commands[0][:min(4, len(p.Commands[0]))], got, want)
	}
}

func (h *home) check(text, want string) {
	h.Helper()
	h.expect(program(Single, text), want)
}

// stored counts the entries that the partition's slot has in a space.
func (h *home) stored(space store.Space) (n int) {
	snapshot := h.shard.Snapshot() // unlike the shard, it hides dropped members
	defer snapshot.Close()
	effects, next, err := snapshot.Chunk(nil, 1<<30)
	clone := newHome(h.TB)
	if err = cmp.Or(err, clone.shard.Apply(effects)); err != nil || len(next) > 0 {
		h.Fatal(err, next)
	}
	clone.shard.Begin(&h.tx, h.slot)
	h.tx.Scan(space, nil, nil, func(_, _ []byte) bool { n++; return true })
	if err := h.tx.End(); err != nil {
		h.Fatal(err)
	}
	return n
}

// fill adds members m0, m1 and so on with HSET, SADD, RPUSH or ZADD. Each one's
// value or score is its number.
func (h *home) fill(name, key string, n int) {
	for i := 0; i < n; {
		args := [][]byte{[]byte(name), []byte(key)}
		for end := min(i+10_000, n); i < end; i++ {
			number := []byte(strconv.Itoa(i))
			member := append([]byte("m"), number...)
			switch name {
			case "hset":
				args = append(args, member, number)
			case "zadd":
				args = append(args, number, member)
			default:
				args = append(args, member)
			}
		}
		h.expect(&Program{Commands: [][][]byte{args}}, ":…")
	}
}

// recordOf returns a key's record, without its contents.
func (h *home) recordOf(key string) layout.Record {
	h.shard.Begin(&h.tx, h.slot)
	stored, _, _ := h.tx.Find(layout.AppendRecordKey(nil, []byte(key)))
	var c layout.Record
	if ok := c.Parse(stored); h.tx.End() != nil || !ok {
		h.Fatalf("%s has no record", key)
	}
	c.Head, c.Tail, c.Payload = nil, nil, nil
	return c
}
