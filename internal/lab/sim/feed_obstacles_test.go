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
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/lane"
	events "github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/lab/market"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

// nameIn returns a name that, with a suffix, is that of one of a shard's partitions.
func (w *world) nameIn(shard topology.Shard, suffix string) string {
	for name := "a"; ; name += "a" {
		if w.cluster.ShardOf(partition.Slot([]byte(name+suffix))) == shard {
			return name
		}
	}
}

// awaitFeedProgress waits until no replica needs its log so far for the feeds.
func (w *world) awaitFeedProgress() {
	applied := map[*cell.Cell]lane.Vector{}
	for _, p := range w.nodes() {
		for _, c := range p.cells() {
			applied[c] = c.Lanes().Applied()
		}
	}
	w.await(recoveryTime, func() string {
		for c, positions := range applied {
			if start := c.Relay().Start(); !start.Covers(positions) {
				return "a shard has yet to store its feeds' progress"
			}
		}
		return ""
	})
}

// Two feeds have one key's changes, and the shard that stores one of them is down in every region.
func TestADeadStreamHoldsUpNoOther(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for _, overrun := range []bool{false, true} {
		l := referenceLayout()
		if overrun {
			l = crampedLayout()
			l.keptSegments, l.limits.IndexBytes = 8, 1<<20
		}
		l.nodesPerRegion, l.shards, l.limits.RelayBytes = 6, 6, 8<<10
		playOn(t, l, 1, func(w *world) {
			nameIn, ask := w.nameIn, w.answerTo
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
			if overrun { // or the dead shards' restart could overrun their own logs, which is a gap in every stream
				w.awaitFeedProgress()
			}
			write(5)
			restart := w.kill(slices.DeleteFunc(slices.Clone(w.nodes()), func(p *process) bool { return p.cells()[0].Shard() == 0 })...)
			write(300)
			catchUp(consumers[0], false)
			w.expect(slices.ContainsFunc(w.nodes(), func(p *process) bool {
				return !p.silent() && p.cells()[0].Relay().Status().FeedTrouble != ""
			}), "no relay says that a feed is late")
			w.kill(w.leader(usEast), w.leader(euWest))() // so another relay takes over
			write(5)
			catchUp(consumers[0], false)
			restart()
			write(50)
			catchUp(consumers[1], overrun)
			write(5)
			catchUp(consumers[0], false)
			catchUp(consumers[1], overrun)
		})
	}
}

// noise returns text that does not compress.
func (w *world) noise(bytes int) string {
	text := make([]byte, bytes)
	for i := range text {
		text[i] = byte('0' + w.random.IntN(64))
	}
	return string(text)
}

func (w *world) growHash(key string, bytes int) {
	const fieldBytes = 50_000
	for i := range bytes / fieldBytes {
		w.answerTo(call.Write, key, "HSET", key, fmt.Sprint(i), w.noise(fieldBytes))
	}
}

// awaitEntries waits until a stream has just so many, and returns the fields of the last.
func (w *world) awaitEntries(key string, n int) []string {
	w.await(time.Minute, func() string {
		if has := w.answerTo(call.BoundedRead, key, "XLEN", key).Int; has != int64(n) {
			return fmt.Sprintf("%s has %d entries, not %d", key, has, n)
		}
		return ""
	})
	last := w.answerTo(call.StrongRead, key, "XREVRANGE", key, "+", "-", "COUNT", "1")
	last = last.Next()
	last.Next()
	return market.Strings(last.Next())
}

func (w *world) awaitTrouble(name string) {
	w.await(recoveryTime, func() string {
		for _, p := range w.nodes() {
			if s := p.cells()[0].Relay().Status(); strings.Contains(s.SendTrouble+s.FeedTrouble, name) {
				return ""
			}
		}
		return "no status names " + name
	})
}

func TestAWriteWithManyChangesIsAppendedInParts(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), scriptSeeds, func(w *world) {
		const stream, keys = "feed:{f:0}", 40
		w.feedOrder("CREATE", "f", "MATCH", "doc:*", "STREAMS", "1")
		w.pin("f:0", usWest)
		for other := usEast; other <= euNorth; other++ {
			defer w.throttle(usWest, other, megabyte)()
		}
		words := []string{"MSET"}
		for i := range keys {
			words = append(words, "doc:{eu-west/u}"+w.noise(50_000), fmt.Sprint(i))
		}
		w.callAll(w.gateway(euWest), callOf(call.Write, words[1], words))
		w.run(w.between(300*millisecond, second))
		w.kill(w.leader(usEast), w.leader(euWest))() // the next relay begins the entry again
		w.expect(slices.Contains(w.awaitEntries(stream, keys), fmt.Sprint(keys-1)), "the last change is not the last")
		w.answerTo(call.Write, "doc:{eu-west/u}", "SET", "doc:{eu-west/u}", "later")
		w.expect(slices.Contains(w.awaitEntries(stream, keys+1), "later"), "a change was repeated")
	})
}

func TestAChangeThatIsTooLargeForItsLinkIsOmitted(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), 1, func(w *world) {
		const stream, key = "feed:{f:0}", "doc:{eu-west/u}"
		w.feedOrder("CREATE", "f", "MATCH", "doc:*", "STREAMS", "1")
		w.pin("f:0", usWest)
		w.pin("eu-west/u", euWest)
		w.growHash("new"+key, 2*megabyte)
		for other := usEast; other <= euNorth; other++ {
			defer w.throttle(usWest, other, megabyte)()
		}
		w.answerTo(call.Write, key, "RENAME", "new"+key, key)
		w.awaitTrouble(stream)
		fields := w.awaitEntries(stream, 1)
		w.expect(fmt.Sprint(fields[:6]) == "[key "+key+" op set type hash]" && slices.Contains(fields, "omitted"), "the feed has %.100s", fields)
	})
}

func TestASnapshotGetsPastAKeyThatIsTooLargeForItsLink(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), 1, func(w *world) {
		w.growHash("doc:{u}large", 2*megabyte)
		var small []string
		for i := range 8 {
			small = append(small, fmt.Sprint("doc:{u}", i))
			w.answerTo(call.Write, small[i], "SET", small[i], "small")
		}
		defer w.throttleAll(megabyte)()
		w.feedOrder("CREATE", "f", "MATCH", "doc:*", "STREAMS", "1", "SNAPSHOT")
		w.awaitTrouble("doc:{u}large")
		w.awaitEntries("feed:{f:0}", len(small)+1)
		w.awaitCopy(small, "feed:{f:0}")
	})
}

func TestASendThatIsTooLargeForItsLinkFails(t *testing.T) {
	t.Parallel()
	playOn(t, roomyLayout(), 1, func(w *world) {
		const ann, bob = "eu-west/ann", "{us-west/bob}"
		w.pin("us-west/bob", usWest)
		w.growHash("doc"+bob, megabyte)
		for other := usEast; other <= euNorth; other++ {
			defer w.throttle(usWest, other, megabyte/2)()
		}
		w.callAll(w.gateway(euWest), callOf(call.Write, ann, []string{"HS.SEND", "COPY", "doc" + bob, "copy" + bob},
			[]string{"HS.SEND", "SET", "copy" + bob, w.noise(900_000)}, []string{"HS.SEND", "XADD", "paid" + bob, "*", "amount", "300"}))
		w.awaitTrouble("us-west/bob")
		w.awaitEntries("paid"+bob, 1)
		w.awaitEntries(events.ErrorsKey, 2)
		fields := fmt.Sprint(w.awaitEntries(string(events.ErrorsKeyOf([]byte(ann))), 2))
		w.expect(strings.Contains(fields, "too large for the link") && strings.Contains(fields, "0 SET 1 copy"+bob) && strings.HasSuffix(fields, "omitted 1]"), "the record is %.300s", fields)
		w.expect(w.answerTo(call.StrongRead, bob, "EXISTS", "copy"+bob).Int == 0, "a send that is recorded as failed has run")
	})
}
