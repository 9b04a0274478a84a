package cluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/verify"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// plant sets keys in the store of a stopped node that has one shard, as a lost table would uncover older values.
func (w world) plant(n dev.ManifestNode, values map[string]string) {
	w.Helper()
	s, err := store.Open(filepath.Join(n.Dir, "store"), store.Options{MemoryBytes: 16 << 20})
	w.must(err)
	data, meta, err := s.Shard(topology.SlotRange{End: topology.Slots})
	w.must(err)
	for key, value := range values {
		var tx store.Tx
		name, pending := partition.Of([]byte(key)), data.NewPending()
		pending.Begin(&tx, partition.Slot(name))
		set := command.Program{Commands: [][][]byte{{[]byte("SET"), []byte(key), []byte(value)}}}
		new(command.Runner).Run(&set, &tx, engine.Env{Partition: name}, nil)
		effects := pending.Commit(&tx, 1, nil)
		w.must(errors.Join(tx.End(), data.Apply(effects)))
	}
	w.must(errors.Join(data.Freeze(meta).Write(), s.Close()))
}

// dispute gives some nodes older values of a user's, and has the one that leads us-west log a change to one.
func (w world) dispute(user string, wrong ...dev.ManifestNode) (cart, balance string) {
	cart, balance, items := "cart"+user, "balance"+user, receiptOf(user)[:200]
	w.eventually("a purchase", func() error { return w.do(usWest, "MSET", cart, items, balance, 100).Err() })
	w.eventually("a checkpoint of the purchase", func() error {
		if w.fillTables(); slices.ContainsFunc(wrong, func(n dev.ManifestNode) bool { return len(findInStore(n, items)) == 0 }) {
			return errors.New("there is none yet")
		}
		return nil
	})
	for _, n := range wrong {
		w.fault("kill", n.Name)
		w.plant(n, map[string]string{cart: receiptOf("older")[:200], balance: "5"})
		w.fault("start", n.Name)
	}
	w.awaitReady()
	w.eventually("the wrong replica to lead", func() error {
		if got := w.do(usWest, "GET", balance).Val(); got != "5" {
			return fmt.Errorf("the balance is %v", got)
		}
		return nil
	})
	w.answer(usWest, "APPEND", cart, "socks")
	return cart, balance
}

func TestTheAdviceEndsAnEvenDispute(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{Shards: 1})
	cart, balance := w.dispute(newKey(usWest), append(w.cluster.NodesOf(usWest), w.cluster.NodesOf(usEast)...)...)
	w.keep(1, func() { w.do(euWest, "GET", cart); time.Sleep(10 * time.Millisecond) })
	w.awaitAdvice(`all nodes: shard 0 is waiting for most regions to agree.*\nTO DO: Let the regions compare.*\nOR ELSE: [^\n]*a region that is wrong[^\n]*start them on empty ones`)
	w.fault("wipe", usWest)
	w.fault("start", usWest)
	w.awaitAdvice("is healthy")
	for _, region := range w.cluster.Regions {
		w.expectAll(region, "bounded", 100, balance)
	}
}

func TestALeadersWrongDataDoesNotSpread(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{Shards: 1})
	user, author := newKey(usWest), w.cluster.NodesOf(usWest)[0]
	cart, balance := w.dispute(user, author)
	w.eventually("the wrong data to be set aside", func() error {
		_ = w.do(usEast, "GET", cart)
		if kept, _ := filepath.Glob(filepath.Join(author.Dir, "store", "*.differing-*")); len(kept) == 0 {
			return errors.New("it is not")
		}
		return nil
	})
	w.eventually("the replicas to agree", func() error { return verify.CompareReplicas(w.Context(), w.cluster.Target()) })
	w.awaitReady()
	for _, region := range w.cluster.Regions {
		w.expectAll(region, "bounded", 100, balance)
		if got := fmt.Sprint(w.answer(region, "GET", cart)); got != "ERR stored value is damaged" {
			t.Errorf("the cart in %s is %q", region, got)
		}
	}
	if step, _ := w.answer(usEast, "SCAN", 0, "MATCH", "cart"+user, "COUNT", 1000).([]any); len(step) != 2 || !slices.Contains(step[1].([]any), any(cart)) {
		t.Errorf("a scan for the cart gave %v", step)
	}
	w.answer(usEast, "DEL", cart)
	w.incrementAll(usEast, cart)
	w.expectAll(usWest, "strong", 1, cart)
}
