package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/market"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// Two feeds have one key's changes, and the shard that stores one of them is down in every region.
func TestADeadStreamHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for _, overrun := range []bool{false, true} {
		l := referenceLayout()
		if overrun {
			l = crampedLayout()
			l.keptSegments, l.limits.IndexBytes = 8, 1<<20
		}
		l.nodesPerRegion, l.shards, l.limits.RelayBytes = 6, 6, 8<<10
		playOn(t, l, 1, func(w *world) {
			nameIn := func(shard topology.Shard, suffix string) string {
				for name := "a"; ; name += "a" {
					if slot, slots := partition.Slot([]byte(name+suffix)), w.cluster.SlotsOf(shard); slots.First <= slot && slot < slots.End {
						return name
					}
				}
			}
			ask := func(kind call.Kind, key string, words ...string) (reply resp.Value) {
				w.await(recoveryTime, func() (failure string) {
					var err error
					reply, err = w.askAny(kind, key, words...)
					return errorText(err)
				})
				return reply
			}
			key, written := "count:{"+nameIn(0, "")+"}", 0
			write := func(times int) {
				for range times {
					written++
					ask(call.Write, key, "SET", key, fmt.Sprint(written))
				}
			}
			var consumers []*market.Consumer
			for _, shard := range []topology.Shard{0, 3} {
				c := &market.Consumer{Key: "feed:{" + nameIn(shard, ":0") + ":0}", Copy: market.Copy{}}
				w.feedOrder("CREATE", nameIn(shard, ":0"), "MATCH", key, "STREAMS", "1")
				ask(call.Write, c.Key, "XGROUP", "CREATE", c.Key, market.Group, "0")
				consumers = append(consumers, c)
			}
			catchUp := func(c *market.Consumer, gap bool) {
				w.await(2*time.Minute, func() string {
					err := c.Take(ask(call.Write, c.Key, c.Next()...))
					w.expect(err == nil || gap && strings.Contains(err.Error(), "GAP"), "%v", err)
					if v := c.Copy[key]; err != nil || !gap && v != nil && v.Text == fmt.Sprint(written) {
						return ""
					}
					return fmt.Sprintf("%s has got to %v of %d", c.Key, c.Copy[key], written)
				})
			}
			write(5)
			restart := w.kill(slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool { return p.cells()[0].Shard() == 0 })...)
			write(300)
			catchUp(consumers[0], false)
			w.expect(slices.ContainsFunc(w.nodes(), func(p *process) bool {
				return !p.silent() && p.cells()[0].Relay().Status().FeedTrouble != ""
			}), "no relay says that a feed is late")
			restart()
			write(50)
			catchUp(consumers[1], overrun)
			write(5)
			catchUp(consumers[0], false)
			catchUp(consumers[1], overrun)
		})
	}
}
