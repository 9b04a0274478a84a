package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/command"
)

// streamGrammar has each command as often as it is to be drawn. Nothing in it depends on the clock,
// and no trim is approximate.
var streamGrammar = []string{
	"xadd key new-id pair [pair ...]", "xadd key new-id pair", "xadd key new-id pair", "xadd key new-id pair",
	"xadd key [NOMKSTREAM] [MAXLEN = length|MINID old-id] new-id pair",
	"xtrim key MAXLEN length [LIMIT 0]", "xtrim key MINID [=] old-id",
	"xlen key", "xdel key id [id ...]",
	"xrange key edge edge [COUNT count]", "xrevrange key edge edge [COUNT count]",
	"xsetid key new-id [ENTRIESADDED length] [MAXDELETEDID id]",
	"xread [COUNT count] [BLOCK 1] STREAMS key id|$|+|id", "xread COUNT 2 STREAMS key key id|$|+ id|>|id|id",
	"xreadgroup GROUP group consumer [COUNT count] [NOACK] [BLOCK 0] STREAMS key >|>|id|0|+",
	"xreadgroup GROUP group consumer COUNT count STREAMS key >", "xreadgroup GROUP group consumer COUNT 3 STREAMS key key > >",
	"xack key group id [id ...]", "xack key group id id id id id id",
	"xpending key group", "xpending key group [IDLE idle] edge edge count [consumer]",
	"xclaim key group consumer idle id [id ...] [IDLE 0] [TIME -1] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]",
	"xautoclaim key group consumer idle edge [COUNT count] [JUSTID]",
	"xgroup CREATE key group id|$|0 [MKSTREAM] [ENTRIESREAD count]", "xgroup SETID key group id|$ [ENTRIESREAD count]",
	"xgroup CREATECONSUMER|DELCONSUMER key group consumer",
	"xinfo GROUPS key", "xinfo CONSUMERS key group", "xinfo STREAM key [FULL [COUNT count]]",
}

var rareStreamGrammar = []string{
	"xgroup DESTROY key group", "del key", "rename key key", "copy key key REPLACE", "type key", "xtrim key MAXLEN 0", "lpush {}l x", "xlen {}l",
}

// A streamGenerator keeps its IDs near the ends of the streams, which are about names long.
type streamGenerator struct {
	generator
	clock int
}

func (g *streamGenerator) request() request {
	grammar := g.pick(streamGrammar...)
	if g.oneIn(g.names) {
		grammar = strings.Replace(g.pick(rareStreamGrammar...), "{}", g.tag, 1)
	} else if g.IntN(g.names) > 100 && g.oneIn(3) {
		grammar = streamGrammar[0]
	}
	symbols := strings.Fields(toGrammar.Replace(grammar))
	g.symbols = g.symbol
	words := g.expand(symbols[:1:1], symbols[1:])
	if g.spec = command.Lookup([]byte(words[0])); g.oneIn(15) {
		words = g.spoil(words)
	}
	if !g.staysInPartition(words) {
		return g.request()
	} else if g.spec.Flags&command.Blocks != 0 {
		return g.withoutBlocking(words)
	}
	return request{words}
}

func (g *streamGenerator) symbol(name string) []string {
	id := func(millis int) string { return strconv.Itoa(max(millis, 0)) + g.pick("", "-0", "-0", "-1") }
	switch name {
	case "key":
		name = g.tag + g.pick("x0", "x0", "x1")
	case "group", "consumer":
		name = name[:1] + g.pick("", "a", "ab")
	case "pair":
		return []string{g.member(), g.member()}
	case "new-id":
		g.clock += g.IntN(2)
		name = g.pick(id(g.clock), strconv.Itoa(g.clock)+"-*", strconv.Itoa(g.clock)+"-*")
	case "id":
		name = id(g.clock + 1 - g.IntN(1+g.IntN(g.names)))
	case "old-id":
		name = id(g.clock - g.names/2 - g.IntN(g.names))
	case "edge":
		name = g.pick("-", "+", g.pick("", "(")+g.symbol("id")[0], g.pick("(0-0", "(-", "18446744073709551615", "1-x", "0"))
	case "length":
		name = strconv.Itoa(g.names/2 + g.IntN(g.names))
	case "count":
		name = g.word(name)
	case "idle":
		name = g.pick("0", "0", "0", "86400000")
	}
	return []string{name}
}

// withoutTimes blanks what depends on the clock, or on how Valkey stores a stream.
func withoutTimes(words, parts []string) []string {
	for i := 1; i < len(parts); i++ {
		n, _ := strconv.ParseInt(strings.TrimPrefix(parts[i], ":"), 10, 64)
		switch {
		case parts[i] == ":-1":
		case n > 1e12, slices.Contains([]string{"$idle", "$inactive", "$radix-tree-keys", "$radix-tree-nodes"}, parts[i-1]),
			words[0] == "xpending" && len(words) > 3 && i > 3 && parts[i-3] == "*4":
			parts[i] = "?"
		}
	}
	return parts
}

func TestStreamsAgreeWithValkey(t *testing.T) {
	compareStreams(t, 40, func(t *testing.T, _ int, resp3 bool) target { return newRunner(t, resp3, false) })
}

func TestStreamsAgreeWithValkeyOnColdData(t *testing.T) {
	compareStreams(t, 15, func(t *testing.T, _ int, resp3 bool) target { return newRunner(t, resp3, true) })
}

func TestClusterAgreesOnStreamsAndScripts(t *testing.T) {
	open := startCluster(t)
	compareStreams(t, 5, open)
	compareScripts(t, open)
}

func compareStreams(t *testing.T, batches int, open func(t *testing.T, seed int, resp3 bool) target) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			resp3 := seed%2 == 1
			g := &streamGenerator{generator: generator{
				Rand: rand.New(rand.NewPCG(uint64(seed), 1)), tag: fmt.Sprintf("{seed%d}", seed), names: []int{8, 200, 1500}[seed%3],
			}}
			homestead, r := open(t, seed, resp3), referee{t, connect(t, "unix", startValkey(t), resp3)}
			for range batches {
				var requests []request
				for range 200 {
					requests = append(requests, g.request())
				}
				for _, key := range []string{"x0", "x1"} {
					requests = append(requests, request{{"xinfo", "stream", g.tag + key, "full", "count", "0"}})
				}
				r.checkAll(homestead, requests)
			}
		})
	}
}
