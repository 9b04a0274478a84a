package storebench

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// One of 1,024 shards, for 40 million users at their peak.
const (
	users           = 39_000
	writesPerSecond = 293
	orderBytes      = 600
	visitWrites     = 4
	zipf            = 0.6
	regions         = 4
)

var slots = topology.SlotRange{End: topology.Slots / 1024}

type user struct {
	number int
	tag    []byte
	slot   topology.Slot
	orders uint32
}

func (u *user) key(name string) []byte { return fmt.Appendf(nil, "%s:{%s}", name, u.tag) }

func (u *user) order(n uint32) []byte {
	return strconv.AppendUint(append(u.key("order"), ':'), uint64(n), 10)
}

// A shop runs the reference workload's writes as their home would, and saves them as a cell does.
type shop struct {
	shard   *store.Shard
	pending *store.Pending
	runner  command.Runner
	tx      store.Tx
	random  *rand.Rand
	shape   ledger.Shape
	users   []user

	writes, orders int64
	request        driver.Request
	effects, reply []byte
	saveAt         int64
	saved          chan error
}

func newShop(json bool) *shop {
	s := &shop{random: rand.New(rand.NewPCG(1, 2)), shape: ledger.Shape{OrderBytes: orderBytes, JSONOrders: json}, saved: make(chan error, 1)}
	for n := 0; len(s.users) < users; n++ {
		tag := strconv.AppendInt([]byte("us-west/u"), int64(n), 10)
		if slot := partition.Slot(tag); slot < slots.End {
			s.users = append(s.users, user{number: n, tag: tag, slot: slot})
		}
	}
	s.saved <- nil
	return s
}

func (s *shop) open(data *store.Store) {
	var err error
	s.shard, _, err = data.Shard(slots)
	check(err)
	s.shard.SetWarm(true)
	s.pending = s.shard.NewPending()
}

// visitor picks one of every so many users.
func (s *shop) visitor(every int) *user {
	return &s.users[int(users*math.Pow(s.random.Float64(), 1/(1-zipf)))/every*every]
}

func words(words ...any) (args [][]byte) {
	for _, word := range words {
		if text, ok := word.(string); ok {
			word = []byte(text)
		}
		args = append(args, word.([]byte))
	}
	return args
}

// growTo makes visits until the orders come to so many bytes.
func (s *shop) growTo(payloadBytes int64) {
	for s.orders*orderBytes < payloadBytes {
		u := s.visitor(1)
		cart, balance := u.key("cart"), u.key("balance")
		for range visitWrites {
			field := strconv.Itoa(s.random.IntN(8))
			switch n := s.random.IntN(100); {
			case n < 60:
				s.write(u, false, words("HSET", cart, field, s.noise(48)))
			case n < 75:
				s.write(u, false, words("HDEL", cart, field))
			case n < 85:
				s.write(u, true, words("INCRBY", balance, "1000"))
			default:
				ledger.FillHistory(&s.request, uint64(u.number), u.orders, s.shape)
				s.write(u, true, words("DECRBY", balance, "1"), words("SET", u.order(u.orders), s.request.Payload), words("DEL", cart))
				u.orders++
				s.orders++
			}
		}
		if s.shard.DirtyBytes() > s.saveAt {
			s.save()
		}
	}
	s.save()
	s.saved <- <-s.saved
}

func (s *shop) noise(length int) []byte {
	b := make([]byte, length)
	for i := range b {
		b[i] = byte(s.random.Uint32())
	}
	return b
}

func (s *shop) env(u *user) command.Env {
	return command.Env{Partition: u.tag, NowMillis: 1_800_000_000_000 + s.writes*1000/writesPerSecond, Seed: ledger.Mix(uint64(s.writes))}
}

func (s *shop) write(u *user, payment bool, commands ...[][]byte) {
	s.writes++
	p := command.Program{Mode: command.Multi, Commands: commands}
	if payment {
		p.Once = strconv.AppendUint(nil, s.random.Uint64(), 36)
	}
	s.pending.Begin(&s.tx, u.slot)
	s.reply, _ = s.runner.Run(&p, &s.tx, s.env(u), s.reply[:0])
	s.effects = s.pending.Commit(&s.tx, uint64(s.writes), s.effects[:0])
	check(cmp.Or(s.tx.End(), s.shard.Apply(s.effects)))
	s.pending.Release(uint64(s.writes))
	if s.reply[0] != '*' {
		panic(string(s.reply))
	}
}

func (s *shop) save() {
	check(<-s.saved)
	s.shard.ForgetOutcomes(s.env(&s.users[0]).NowMillis)
	cp := s.shard.Freeze(nil)
	go func() { s.saved <- cp.Write() }()
	s.saveAt = 16<<20 + s.random.Int64N(24<<20)
}

func (s *shop) read(u *user, args ...any) []byte {
	p := command.Program{Commands: [][][]byte{words(args...)}}
	check(s.shard.Read(&s.tx, u.slot, func() { s.reply, _ = s.runner.Run(&p, &s.tx, s.env(u), s.reply[:0]) }))
	return s.reply
}

// The reads are of one region's users.

func (s *shop) readOldOrder() {
	u := s.visitor(regions)
	for u.orders == 0 {
		u = s.visitor(regions)
	}
	n := s.random.Uint32N(u.orders)
	if ledger.FillHistory(&s.request, uint64(u.number), n, s.shape); !bytes.Contains(s.read(u, "GET", u.order(n)), s.request.Payload) {
		panic("an order is wrong")
	}
}

func (s *shop) readAbsentKey() {
	if u := s.visitor(regions); string(s.read(u, "EXISTS", u.order(u.orders+s.random.Uint32N(1<<30)))) != ":0\r\n" {
		panic("an order is there too soon")
	}
}

func (s *shop) readCart() {
	u := s.visitor(regions)
	s.read(u, "HGETALL", u.key("cart"))
}
