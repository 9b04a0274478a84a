package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
)

func TestAnOrderThatGivesUpDataGivesFeedsAGap(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.shards = 2
	playUnwatched(t, l, func(w *world) {
		const key = "feed:{all:0}"
		await := func(want string, kind call.Kind, key string, words ...string) {
			w.await(recoveryTime, func() string {
				if reply, err := w.askAny(kind, key, words...); err != nil || !strings.Contains(string(reply.Bytes), want) {
					return fmt.Sprint(words, " gives ", reply, err)
				}
				return ""
			})
		}
		read := []string{"XREADGROUP", "GROUP", "g", "c", "STREAMS", key, ">"}
		flows := func(value string) {
			for shard := range topology.Shard(w.shards) {
				user := w.userIn(usWest, shard)
				await("OK", call.Write, user, "SET", user, value)
				await(value, call.Write, key, read...)
			}
		}
		w.feedOrder("CREATE", "all", "MATCH", "*", "STREAMS", "1")
		await("OK", call.Write, key, "XGROUP", "CREATE", key, "g", "0")
		flows("before")

		w.unattended = true
		w.wipe(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast))...)()
		w.run(8 * second)
		w.insist(usWest, call.DeclareLost, usWest)
		w.insist(usEast, call.DeclareLost, usEast)
		await("GAP", call.Write, key, read...)
		w.await(recoveryTime, w.unsettled)
		w.run(5 * second)
		await("OK", call.Write, key, "XGROUP", "SETID", key, "g", "0")
		flows("after")

		w.reboot(w.nodes()...)()
		w.run(5 * second)
		w.await(recoveryTime, w.unsettled)
		flows("with no second gap")
	})
}

func TestAStreamThatCannotBeToldOfAGapHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.nodesPerRegion, l.shards = 6, 6
	playUnwatched(t, l, func(w *world) {
		const shard = 1 // as the first has the master catalog, and must hear from all others
		healthy, user := w.nameIn(shard, ":0"), w.userIn(euWest, shard)
		w.feedOrder("CREATE", healthy, "MATCH", "*", "STREAMS", "1")
		w.feedOrder("CREATE", w.nameIn(3, ":0"), "MATCH", "*", "STREAMS", "1")
		others := func(p *process) bool { return p.cells()[0].Shard() > shard }
		lost := slices.DeleteFunc(slices.Concat(w.nodesIn(usWest), w.nodesIn(usEast)), others)
		w.unattended = true
		restart := w.kill(slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool { return !others(p) })...)
		w.wipe(lost...)()
		w.run(8 * second)
		for range 3 { // the shards that are down take no order
			w.order(usWest, call.DeclareLost, usWest)
			w.order(usEast, call.DeclareLost, usEast)
			w.run(call.Timeout)
		}
		w.answerTo(call.Write, user, "SET", user, "after")
		w.awaitCopy([]string{user}, "feed:{"+healthy+":0}")
		w.expectSeen("the feeds have a gap, as an order may have given up data")
		restart()
		w.awaitCopy([]string{user}, "feed:{"+w.nameIn(3, ":0")+":0}")
	})
}

// The stream's shard goes back to before an erasure, which the user's shard still has, and has relayed.
func TestAStreamThatAnOrderTookBackLearnsOfErasuresAgain(t *testing.T) {
	t.Parallel()
	l := referenceLayout()
	l.nodesPerRegion, l.shards = 6, 2
	playUnwatched(t, l, func(w *world) {
		feed, user := w.nameIn(1, ":0"), w.userIn(euWest, 0)
		awaitEntries := func(with, without string) {
			w.until("entries with "+with, func() bool {
				key := "feed:{" + feed + ":0}"
				entries := string(w.answerTo(call.StrongRead, key, "XRANGE", key, "-", "+").Bytes)
				return strings.Contains(entries, with) && !strings.Contains(entries, without)
			})
		}
		w.feedOrder("CREATE", feed, "MATCH", "*", "STREAMS", "1")
		w.answerTo(call.Write, user, "SET", user, "secret")
		awaitEntries("secret", "erased")
		w.run(second)
		restore := w.backUp()
		w.answerTo(call.Write, user, "HS.ERASE", user)
		awaitEntries("erased", "secret")
		w.run(10 * second)

		w.unattended = true
		restore(slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool {
			return !slices.ContainsFunc(p.cells(), func(c *cell.Cell) bool { return c.Shard() == 1 })
		})...)()
		w.run(8 * second)
		for range 3 {
			for region := range topology.Region(len(w.cluster.Regions)) {
				w.order(region, call.DeclareLost, region)
			}
			w.run(call.Timeout)
		}
		awaitEntries("erased", "secret")
		w.expectSeen("the feeds have a gap, as an order may have given up data")
	})
}
