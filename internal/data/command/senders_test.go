package command

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/event"
)

func TestErasingAReceiverHasItsSendersShardPurge(t *testing.T) {
	sender, receiver, cluster := newHome(t), newReceiver(t), topology.Cluster{Shards: 64}
	receiver.env.Topology = &cluster
	expectPurge := func(want bool, when string) {
		t.Helper()
		if sender.shard.PurgeAwaitsCheckpoint() != want {
			t.Fatalf("%s, a purge is due in the sender's shard: %t", when, !want)
		} else if err := sender.shard.Freeze(nil).Write(); err != nil {
			t.Fatal(err)
		}
	}
	sender.expect(program(Atomic, "hs.send set {q} secret; hs.send append {q} too"), "*2 +OK +OK")
	sends := sender.outbox()
	receiver.deliverAll(sends)
	sender.write(parcel(event.Settle, 0, sends[:1]))
	expectPurge(false, "before the erasure")

	receiver.check("hs.erase {q}", ":1")
	receiver.check("hs.erase {q}", ":0")
	notices := receiver.outbox()
	if len(notices) != 1 || cluster.ShardOf(partition.Slot(notices[0].To)) != cluster.ShardOf(sender.slot) {
		t.Fatalf("the erasures have sent %v", notices)
	}
	sender.enter(notices[0].To)
	sender.deliverAll(notices)
	expectPurge(true, "after the erasure")

	sender.enter(sends[0].From)
	sender.write(parcel(event.Settle, 0, sends[1:]))
	expectPurge(true, "once an earlier send is settled")
	sender.env.NowMillis += 1000
	sender.expect(program(Atomic, "hs.send set {r} later"), "*1 +OK")
	sender.write(parcel(event.Settle, 0, sender.outbox()))
	expectPurge(false, "once a later send is settled")
}

func TestErasingAReceiverPurgesEveryShardThatCameFromItsSenders(t *testing.T) {
	sender, receiver, cluster := newHome(t), newReceiver(t), (&topology.Cluster{Shards: 1}).WithRoom(2)
	receiver.env.Topology = cluster
	sender.expect(program(Atomic, "hs.send set {q} secret"), "*1 +OK")
	receiver.deliverAll(sender.outbox())
	receiver.check("hs.erase {q}", ":1")
	purged := map[int]bool{}
	for _, notice := range receiver.outbox() {
		purged[cluster.RangeOf(partition.Slot(notice.To))] = true
	}
	if len(purged) != cluster.MaxShards() {
		t.Errorf("the erasure reaches the ranges %v", purged)
	}
}

func TestErasingAReceiverPurgesASendThatWasRestoredAfterItHadRun(t *testing.T) {
	sender, receiver := newHome(t), newReceiver(t)
	sender.expect(program(Atomic, "hs.send set {q} secret"), "*1 +OK")
	sends := sender.outbox()
	receiver.deliverAll(sends)
	receiver.env.Topology, sends[0].Restored = &topology.Cluster{Shards: 64}, true
	receiver.deliverAll(sends)
	if receiver.check("hs.erase {q}", ":1"); len(receiver.outbox()) != 1 {
		t.Error("the sender's shard is not told")
	}
}
