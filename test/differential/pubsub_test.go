package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// A side is a subscriber and a publisher at one server.
type side struct{ subscriber, publisher *connection }

// step sends a request, and returns its replies with the messages that it has caused. Those for several
// subscriptions come in no promised order, and nor do the confirmations for all of them.
func (s side) step(words []string) (got []string) {
	if !strings.HasSuffix(words[0], "subscribe") && words[0] != "ping" && words[0] != "get" {
		reply := s.publisher.do(words...)
		if got = flatten(reply); strings.HasSuffix(words[len(words)-1], "channels") || words[len(words)-1] == "*" {
			slices.Sort(got)
		}
		for n := reply.Int; n > 0 && strings.HasSuffix(words[0], "publish"); n-- {
			got = append(got, fmt.Sprint(flatten(s.subscriber.receive())))
			slices.Sort(got)
		}
		return got
	}
	if _, err := s.subscriber.Write(resp.AppendCommand(resp.AppendCommand(nil, words...), "ping", "end")); err != nil {
		s.subscriber.t.Fatal(err)
	}
	for {
		parts := flatten(s.subscriber.receive())
		if parts[len(parts)-1] == "$end" {
			break
		}
		got = append(got, parts...)
	}
	if len(words) == 1 {
		slices.Sort(got)
	}
	return got
}

func TestPubSubAgreesWithValkey(t *testing.T) {
	open := startCluster(t)
	for seed := range min(*seeds, 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			resp3, socket, g := seed%2 == 1, startValkey(t), &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 0))}
			homestead := side{open(t, seed, resp3).(*connection), open(t, seed, resp3).(*connection)}
			valkey := side{connect(t, "unix", socket, resp3), connect(t, "unix", socket, resp3)}
			channel := func() string { return fmt.Sprint(seed, g.pick("a", "ab", "b:{x}", "c:{x}", "\x00\r\n")) }
			pattern := func() string { return fmt.Sprint(seed, g.pick("*", "a*", "?", "b:{x}*", "[bc]:*")) }
			for range 300 {
				words := [][]string{
					{"subscribe", channel(), channel()}, {"ssubscribe", channel()}, {"psubscribe", pattern(), pattern()},
					{"unsubscribe", channel()}, {"sunsubscribe", channel()}, {"punsubscribe", pattern()},
					{g.pick("unsubscribe", "sunsubscribe", "punsubscribe", "subscribe", "ping")}, {"ping", "text"}, {"get", "missing"},
					{"publish", channel(), "text"}, {"publish", channel(), ""}, {"spublish", channel(), "text"},
					{"pubsub", g.pick("numsub", "shardnumsub"), channel(), channel()}, {"pubsub", g.pick("numpat", "channels", "shardchannels")}, {"pubsub", "channels", "*"},
				}[g.IntN(15)]
				if got, want := homestead.step(words), valkey.step(words); !slices.Equal(got, want) {
					t.Fatalf("%q:\nHomestead %q\n   Valkey %q", words, got, want)
				}
			}
		})
	}
}
