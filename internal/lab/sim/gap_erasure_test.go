package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

func TestAFeedsGapSwallowsNoErasure(t *testing.T) {
	t.Parallel()
	l := crampedLayout()
	l.keptSegments, l.limits.BatchBytes, l.limits.IndexBytes, l.limits.RelayBytes = 4, 256, 1<<20, 1<<10
	playOn(t, l, 1, func(w *world) {
		const keys, feed = 150, "feed:{all:0}"
		write := func(words ...string) {
			w.await(recoveryTime, func() string {
				_, err := w.askAny(call.Write, words[1], words...)
				return errorText(err)
			})
		}
		w.feedOrder("CREATE", "all", "MATCH", "k*", "STREAMS", "1")
		write("SET", "k-ann", "secret")
		write("HS.ERASE", "k-bob")
		w.run(5 * second)
		write("SET", "k-bob", "anew")
		for i := range keys {
			write("SET", "k"+strings.Repeat("x", i), "1")
		}
		makeRoom := w.fillDisks(headroom.Overdrawn, w.nodes()...)
		w.run(3 * second)
		for i := range keys {
			if write("DEL", "k"+strings.Repeat("x", i)); i == keys/2 {
				write("HS.ERASE", "k-ann")
			}
		}
		w.run(20 * second)
		makeRoom()
		w.await(2*time.Minute, func() string {
			reply, _ := w.askAny(call.StrongRead, feed, "XRANGE", feed, "-", "+", "COUNT", "2")
			if text := string(reply.Bytes); strings.Contains(text, "secret") || !strings.Contains(text, "k-ann") || !strings.Contains(text, "anew") {
				return fmt.Sprintf("the feed begins with %q", text)
			}
			return ""
		})
	})
}
