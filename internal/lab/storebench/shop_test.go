package storebench

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// One of 1,024 shards, for 40 million users at their peak.
const (
	users           = 39_000
	writesPerSecond = 293
	orderBytes      = 600
	itemBytes       = 48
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

// A shop is a replica that takes the reference workload's writes, and saves them as a cell does.
type shop struct {
	home
	homes []*home // which make the writes, as days of them must come in minutes
}

// A home runs the commands of some slots' users.
type home struct {
	slots   topology.SlotRange
	shard   *store.Bank
	pending *store.Pending
	runner  command.Runner
	tx      store.Tx
	random  *rand.Rand
	shape   goods
	users   []user
	has     func(*user) bool

	writes, orders int64
	request        driver.Request
	effects, reply []byte
}

const homes = 4

func newShop(json bool) *shop { return newShopOf(users, slots, referenceGoods(json)) }

func referenceGoods(json bool) goods {
	return goods{ledger.Shape{OrderBytes: orderBytes, JSONOrders: json}, itemBytes}
}

// goods say what orders and the items of carts are like.
type goods struct {
	ledger.Shape
	itemBytes int
}

func newShopOf(users int, slots topology.SlotRange, shape goods) *shop {
	s := &shop{home: home{slots: slots, random: rand.New(rand.NewPCG(1, 2)), shape: shape}}
	for n := 0; len(s.users) < users; n++ {
		tag := strconv.AppendInt([]byte("us-west/u"), int64(n), 10)
		if slot := partition.Slot(tag); slot < slots.End {
			s.users = append(s.users, user{number: n, tag: tag, slot: slot})
		}
	}
	s.has = func(*user) bool { return true }
	for i := range topology.Slot(homes) {
		h := &home{slots: slots, random: rand.New(rand.NewPCG(uint64(i), 3)), shape: s.shape, users: s.users, has: func(u *user) bool { return u.slot%homes == i }}
		h.open(store.NewMemoryWithCache(1 << 30))
		s.homes = append(s.homes, h)
	}
	return s
}

func (s *home) open(data *store.Store) {
	var err error
	s.shard, _, err = data.Shard(s.slots)
	check(err)
	s.shard.SetWarm(true)
	s.pending = s.shard.NewPending()
}

// visitor picks one of every so many users.
func (s *home) visitor(every int) *user {
	for {
		if u := &s.users[int(float64(len(s.users))*math.Pow(s.random.Float64(), 1/(1-zipf)))/every*every]; s.has(u) {
			return u
		}
	}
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

// growTo takes writes until the orders come to so many bytes, and returns how many.
func (s *shop) growTo(payloadBytes int64) (writes int64) {
	made, saved := make(chan []byte, 64), make(chan error, 1)
	var making sync.WaitGroup
	for _, h := range s.homes {
		writes -= h.writes
		making.Go(func() { h.serve(payloadBytes/homes, made) })
	}
	go func() {
		making.Wait()
		close(made)
	}()
	s.shard.SetWarm(false)
	saved <- nil
	save := func() {
		check(<-saved)
		s.shard.ForgetOutcomes(s.env(&s.users[0]).NowMillis)
		cp := s.shard.Freeze(nil)
		go func() { saved <- cp.Write() }()
	}
	for saveAt := int64(0); ; {
		effects, more := <-made
		if check(s.shard.Apply(effects)); !more {
			break
		}
		if s.writes += batchWrites / homes; s.shard.DirtyBytes() > saveAt {
			save()
			saveAt = 16<<20 + s.random.Int64N(24<<20)
		}
	}
	save()
	check(<-saved)
	for _, h := range s.homes {
		writes += h.writes
	}
	return writes
}

const batchWrites = 256

func (s *home) serve(payloadBytes int64, made chan<- []byte) {
	for s.orders*int64(s.shape.OrderBytes) < payloadBytes {
		u := s.visitor(1)
		cart, balance := u.key("cart"), u.key("balance")
		for range visitWrites {
			field := strconv.Itoa(s.random.IntN(8))
			switch n := s.random.IntN(100); {
			case n < 60:
				s.write(u, false, words("HSET", cart, field, s.noise(s.shape.itemBytes)))
			case n < 75:
				s.write(u, false, words("HDEL", cart, field))
			case n < 85:
				s.write(u, true, words("INCRBY", balance, "1000"))
			default:
				ledger.FillHistory(&s.request, uint64(u.number), u.orders, ledger.Placed, s.shape.Shape)
				s.write(u, true, words("DECRBY", balance, "1"), words("SET", u.order(u.orders), s.request.Payload), words("DEL", cart))
				u.orders++
				s.orders++
			}
		}
		if s.writes%batchWrites == 0 {
			made <- s.effects
			s.effects = make([]byte, 0, cap(s.effects))
		}
		if s.shard.DirtyBytes() > 64<<20 {
			check(s.shard.Freeze(nil).Write())
		}
	}
	made <- s.effects
	s.effects = nil
}

func (s *home) noise(length int) []byte {
	b := make([]byte, length)
	for i := range b {
		b[i] = byte(s.random.Uint32())
	}
	return b
}

func (s *home) env(u *user) engine.Env {
	return engine.Env{Partition: u.tag, NowMillis: 1_800_000_000_000 + s.writes*homes*1000/writesPerSecond, Seed: ledger.Mix(uint64(s.writes))}
}

func (s *home) write(u *user, payment bool, commands ...[][]byte) {
	s.writes++
	p := command.Program{Mode: command.Multi, Commands: commands}
	if payment {
		p.Once = strconv.AppendUint(nil, s.random.Uint64(), 36)
	}
	s.pending.Begin(&s.tx, u.slot)
	s.reply, _ = s.runner.Run(&p, &s.tx, s.env(u), s.reply[:0])
	start := len(s.effects)
	s.effects = s.pending.Commit(&s.tx, uint64(s.writes), s.effects)
	hot := store.Select(s.effects[start:], func(_ topology.Slot, space store.Space, _ []byte) bool { return space == store.Records })
	check(cmp.Or(s.tx.End(), s.shard.Apply(hot))) // it never meets an order or an id again
	s.pending.Release(uint64(s.writes))
	if s.reply[0] != '*' {
		panic(string(s.reply))
	}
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
	if ledger.FillHistory(&s.request, uint64(u.number), n, ledger.Placed, s.shape.Shape); !bytes.Contains(s.read(u, "GET", u.order(n)), s.request.Payload) {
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
