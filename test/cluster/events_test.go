package cluster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/client"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/market"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

var transfersFlag = flag.Uint64("transfers", 2000, "make at least so many in TestTransfersOutliveFaultsAndRestores")

func (w world) goClient(first int, noMove bool) *client.Client {
	options := client.Options{NoMove: noMove}
	for i := range w.cluster.Regions {
		region := client.Region{Name: w.cluster.Regions[(first+i)%len(w.cluster.Regions)]}
		for _, n := range w.cluster.NodesOf(region.Name) {
			region.Addrs = append(region.Addrs, n.Addr)
		}
		options.Regions = append(options.Regions, region)
	}
	c, err := client.New(options)
	w.must(err)
	w.Cleanup(func() { _ = c.Close() })
	return c
}

func appendReply(out []byte, reply any) []byte {
	list, isList := reply.([]any)
	if text, _ := reply.(string); !isList {
		return resp.AppendBulkString(out, text)
	}
	out = resp.AppendArray(out, len(list))
	for _, element := range list {
		out = appendReply(out, element)
	}
	return out
}

func (w world) awaitBooks(m *market.Market, check func(*market.Books) error) {
	w.Helper()
	w.eventually("the books to balance", func() error {
		books, err := m.Read(func(words ...string) (resp.Value, error) {
			var args []any
			for _, word := range words {
				args = append(args, word)
			}
			reply, _, err := resp.ParseReply(appendReply(nil, w.surely(usWest, args...)))
			return reply, err
		})
		return errors.Join(err, check(books))
	})
}

// fieldsInOrder puts a list's elements in the order of their indexes.
func fieldsInOrder(change client.Change) (fields []string) {
	index := func(name string) int { n, _ := strconv.Atoi(name); return n }
	for _, name := range slices.SortedFunc(maps.Keys(change.Fields), func(a, b string) int { return index(a) - index(b) }) {
		fields = append(fields, name, change.Fields[name])
	}
	return fields
}

// A trade is a market's transfers, and a consumer of its feed that keeps changing region.
type trade struct {
	world
	m        *market.Market
	clients  []*client.Client
	began    time.Time
	stop     func()
	trading  sync.WaitGroup
	consumed atomic.Int64

	mu     sync.Mutex
	copied *market.Consumer
}

func (w world) openMarket(m *market.Market) *trade {
	clients := []*client.Client{w.goClient(0, false), w.goClient(1, false), w.goClient(2, true), w.goClient(3, false)}
	w.must(clients[0].CreateFeed(w.Context(), client.Feed{Name: m.Name, Match: m.Patterns(), Streams: m.Streams}))
	w.must(clients[0].CreateGroup(w.Context(), client.Consumer{Feed: m.Name, Group: market.Group}))
	return &trade{world: w, m: m, clients: clients, copied: &market.Consumer{Copy: market.Copy{}}}
}

func (x *trade) begin(traders uint64, goesOn func(made uint64) bool) {
	var consuming sync.WaitGroup
	var made atomic.Uint64
	ctx, stop := context.WithCancel(x.Context())
	x.began, x.stop = time.Now(), stop
	x.Cleanup(consuming.Wait)
	x.Cleanup(x.trading.Wait)
	for i := range traders {
		x.trading.Go(func() {
			for random := rand.New(rand.NewPCG(1, i)); ctx.Err() == nil && goesOn(made.Load()); {
				transfer, commands := x.m.Transfer(random, made.Add(1)), []client.Command(nil)
				for _, words := range transfer.Commands {
					commands = append(commands, words)
				}
				region := slices.Index(x.m.Accounts, transfer.From) + random.IntN(20)/19*random.IntN(4) // one in twenty is away
				if _, err := x.clients[region%4].Session("").Write(ctx, transfer.From, commands...); err == nil {
					x.mu.Lock()
					x.m.Confirmed = append(x.m.Confirmed, transfer.ID)
					x.mu.Unlock()
				} else if ctx.Err() == nil {
					x.Error(err)
				}
			}
		})
	}
	versions := map[string]int64{}
	consuming.Go(func() {
		for region := 0; ctx.Err() == nil; region++ {
			stay, leave := context.WithTimeout(ctx, 4*time.Second)
			err := x.clients[region%4].Consume(stay, client.Consumer{Feed: x.m.Name, Group: market.Group}, func(_ context.Context, changes []client.Change) (err error) {
				x.mu.Lock()
				defer x.mu.Unlock()
				x.consumed.Add(int64(len(changes)))
				for _, change := range changes {
					if change.Version > versions[change.Key] {
						versions[change.Key], err = change.Version, errors.Join(err, x.copied.Apply(fieldsInOrder(change)))
					}
				}
				return err
			})
			if leave(); !errors.Is(err, client.ErrUnavailable) {
				x.Error("consuming the feed:", err)
				return
			}
		}
	})
}

// end waits for the last transfers, and checks the books against the sends and the feed.
func (x *trade) end() {
	x.trading.Wait()
	x.Logf("%d transfers took %v", len(x.m.Confirmed), time.Since(x.began))
	for last := int64(-1); *transfersFlag > 100_000 && x.consumed.Load() > last; time.Sleep(10 * time.Second) { // a small machine falls behind
		last = x.consumed.Load()
		x.Logf("after %v the consumer has had %d changes", time.Since(x.began), last)
	}
	x.awaitBooks(x.m, func(b *market.Books) error {
		x.mu.Lock()
		defer x.mu.Unlock()
		return errors.Join(b.CheckSends(), b.CheckFeed([]*market.Consumer{x.copied}))
	})
	x.stop()
}

func TestTransfersOutliveFaultsAndRestores(t *testing.T) {
	takeRoom(t)
	url, source := buckettest.Folder(t), devtest.Start(t, dev.Options{Shards: 3})
	w := open(t, source.ManifestPath())
	for _, n := range w.cluster.Nodes {
		text, err := os.ReadFile(n.Config)
		w.must(errors.Join(err, os.WriteFile(n.Config, fmt.Appendf(text, "\n[backup]\nto = %q\n", url), 0o600)))
	}
	m := market.New("shop", w.cluster.Regions, max(40, int(*transfersFlag/500)), 8)
	trade := w.openMarket(m)
	w.fault("kill", w.cluster.Regions...)
	w.fault("start", w.cluster.Regions...)
	w.awaitReady()
	w.awaitBackup(usWest)

	var calm atomic.Bool
	began := time.Now()
	trade.begin(max(16, *transfersFlag/1000), func(made uint64) bool { return made < *transfersFlag || !calm.Load() })

	w.fault("kill", w.cluster.NodesOf(euNorth)[0].Name, w.cluster.NodesOf(euWest)[1].Name)
	w.awaitBackup(usWest)
	w.fault("kill", usEast) // whose leaders are on duty for two shards
	time.Sleep(2 * time.Second)
	moment := time.Now()
	w.awaitBackup(usWest)
	w.fault("start", w.cluster.Regions...)
	w.awaitReady()
	calm.Store(true)
	trade.end()
	w.fault("kill", w.cluster.Regions...)
	w.must(source.Stop())

	moments := []time.Time{moment}
	if *transfersFlag > 100_000 {
		moments = append(moments, began.Add(time.Since(began)*3/4))
	}
	for _, moment := range moments {
		shape := &workload.Workload{Regions: []string{usWest, "asia"}, RTTMillis: [][]float64{{0, 10}, {10, 0}}}
		target := devtest.Start(t, dev.Options{Shards: 5, Workload: shape})
		w, m.Confirmed = open(t, target.ManifestPath()), nil
		restore := []string{"restore", "--from", url, "--addr", w.addrIn("asia"), "--at", moment.Format(time.RFC3339Nano)}
		for shard := range 3 { // so that senders are there well before their receivers
			w.expectTool(true, "", append(restore, "--shards", strconv.Itoa(shard))...)
			time.Sleep(time.Second)
		}
		w.awaitBooks(m, (*market.Books).CheckSends)
		received := w.surely(usWest, "LLEN", "received:{"+m.Accounts[0]+"}")
		if t.Logf("as of %v, the first seller has had %v", moment.Sub(began), received); received == int64(0) || w.surely(usWest, "EXISTS", "feed:{shop:0}") != int64(0) {
			t.Error("the restored cluster has no transfers, or has the old one's feed")
		}
		w.fault("kill", w.cluster.Regions...)
	}
}

func TestRestoringOrErasingAUserLeavesSendsAlone(t *testing.T) {
	url := buckettest.Folder(t)
	w := startWith(t, dev.Options{Shards: 3, Workload: &workload.Workload{Regions: []string{usWest, usEast}, RTTMillis: [][]float64{{0, 10}, {10, 0}}}})
	sent := 0
	sendAnd := func(command, key string) {
		sent++
		w.surely(usWest, "HS.DO", "{ann}", "ONCE", sent, "RUN", 3, "HS.SEND", "INCR", "{bob}", 4, "HS.SEND", "SET", "last{bob}", sent, 2, command, key)
	}
	pay := func() { sendAnd("DECR", "{ann}") }
	expectPaid := func(times int) {
		t.Helper()
		w.eventually("the last send", func() error {
			if got := w.strongly(usWest, "{bob}", []any{"GET", "last{bob}"}); got != fmt.Sprint([]int{sent}) {
				return errors.New(got)
			}
			return nil
		})
		w.expectAll(usWest, "strong", times, "{bob}")
	}
	create := []string{"backup", "create", "--no-encrypt", "--to", url, "--addr", w.addrIn(usWest)}
	w.expectTool(true, "has every write", create...)
	pay()
	expectPaid(1)
	pay()
	moment := time.Now().Format(time.RFC3339Nano) // when that is in the outbox
	w.expectTool(true, "has every write", create...)
	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest), "--at", moment, "--replace", "--partition"}
	pay()
	w.expectTool(true, "Restored", append(restore, "ann", "--break-sends")...)
	sendAnd("HS.ERASE", "{ann}")
	expectPaid(4)

	// The next relays find those sends unsettled, and offer them again.
	w.surely(usWest, "HS.ERASE", "{bob}")
	reusable := time.After(2500 * time.Millisecond) // an erased tag takes no send for 2 s
	w.fault("kill", w.cluster.Regions...)
	w.fault("start", w.cluster.Regions...)
	<-reusable
	pay()
	expectPaid(1)
}
