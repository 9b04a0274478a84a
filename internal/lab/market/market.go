// Package market is a workload that checks sends, feeds, pub/sub and fields' expiry, for the simulation and for verify.
// Accounts pay each other by HS.SEND, and both sides list each transfer. Consumers rebuild all of that from a feed.
package market

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/event"
)

const balanceKey, countKey, sentKey, receivedKey = "balance:", "count:", "sent:", "received:"

// A Market is some accounts, each a partition, and the feed of their keys.
type Market struct {
	Name     string
	Accounts []string
	Streams  int
	// Confirmed has the IDs of the transfers that were.
	Confirmed []string
}

// New returns a market whose accounts begin in all regions.
func New(name string, regions []string, accounts, streams int) *Market {
	m := &Market{Name: name, Streams: streams}
	for i := range accounts {
		m.Accounts = append(m.Accounts, fmt.Sprintf("%s/%s-%d", regions[i%len(regions)], name, i))
	}
	return m
}

func key(kind, account string) string { return kind + "{" + account + "}" }

// CreateFeed returns that command.
func (m *Market) CreateFeed() []string {
	words := []string{"HS.FEED", "CREATE", m.Name, "STREAMS", strconv.Itoa(m.Streams), "SNAPSHOT"}
	for _, pattern := range m.Patterns() {
		words = append(words, "MATCH", pattern)
	}
	return words
}

// Patterns match the accounts' keys, but not their streams of failed sends.
func (m *Market) Patterns() (all []string) {
	for _, kind := range []string{balanceKey, countKey, sentKey, receivedKey} {
		all = append(all, key(kind, "*/"+m.Name+"-*"))
	}
	return all
}

// Consumers returns one for each stream. Their group has yet to be created.
func (m *Market) Consumers() (all []*Consumer) {
	for i := range m.Streams {
		all = append(all, &Consumer{Key: string((&event.Feed{Name: m.Name}).Key(i)), Copy: Copy{}})
	}
	return all
}

// A Transfer is a transaction in its payer's partition.
type Transfer struct {
	From, ID string
	Commands [][]string
}

// Transfer draws one, whose number no other has. Two sellers get most. Now and then a send is bound to fail.
func (m *Market) Transfer(random *rand.Rand, number uint64) Transfer {
	from, to, amount := m.Accounts[random.IntN(len(m.Accounts))], m.Accounts[random.IntN(2)], strconv.Itoa(1+random.IntN(100))
	if random.IntN(4) == 0 {
		to = m.Accounts[random.IntN(len(m.Accounts))]
	}
	sends := [][]string{{"HS.SEND", "RPUSH", key(receivedKey, to)}, {"DECRBY", key(balanceKey, from), amount}, {"HS.SEND", "INCRBY", key(balanceKey, to), amount}}
	if random.IntN(20) == 0 {
		sends, to = [][]string{{"HS.SEND", "LSET", key("missing:", to), "0"}}, event.ErrorsKey
	}
	id := fmt.Sprintf("%s %s %x", from, to, number)
	sends[0] = append(sends[0], id)
	return Transfer{from, id, append(sends, []string{"RPUSH", key(sentKey, from), id}, []string{"INCR", key(countKey, from)})}
}

// Books are what the store has of a market.
type Books struct {
	*Market
	values Copy
	// failed are the sends that have come back to their senders, of which the cluster's stream has listed so many.
	failed []string
	listed int
}

// Read fetches them, with a function that runs a read of one key, which is its second word.
func (m *Market) Read(read func(words ...string) (resp.Value, error)) (_ *Books, failure error) {
	ask := func(words ...string) (reply resp.Value) {
		if failure == nil {
			reply, failure = read(words...)
		}
		return reply
	}
	b := &Books{Market: m, values: Copy{}}
	for _, account := range m.Accounts {
		for _, kind := range []string{balanceKey, countKey} {
			b.values[key(kind, account)] = &Value{Text: string(ask("GET", key(kind, account)).Bytes)}
		}
		for _, kind := range []string{sentKey, receivedKey} {
			b.values[key(kind, account)] = &Value{Elements: Strings(ask("LRANGE", key(kind, account), "0", "-1"))}
		}
		for entry := range ask("XRANGE", string(event.ErrorsKeyOf([]byte(account))), "-", "+").Elements() {
			entry.Next()
			b.failed = append(b.failed, field(Strings(entry.Next()), "3"))
		}
	}
	for entry := range ask("XRANGE", event.ErrorsKey, "-", "+").Elements() {
		entry.Next()
		if fields := Strings(entry.Next()); slices.Contains(m.Accounts, field(fields, "from")) {
			b.listed++
		}
	}
	return b, failure
}

// CheckSends returns an error unless every send has run exactly once, and in order. One may still be on its way.
func (b *Books) CheckSends() error {
	sent, received, known, total := map[string][]string{}, map[string][]string{}, map[string]bool{}, 0
	list := func(byPair map[string][]string, ids []string) {
		for _, id := range ids {
			pair := id[:strings.LastIndexByte(id, ' ')+1]
			byPair[pair], known[id] = append(byPair[pair], id), true
		}
	}
	list(received, b.failed)
	for _, account := range b.Accounts {
		balance, _ := strconv.Atoi(b.values[key(balanceKey, account)].Text)
		total += balance
		list(sent, b.values[key(sentKey, account)].Elements)
		list(received, b.values[key(receivedKey, account)].Elements)
	}
	for _, pair := range slices.Concat(slices.Sorted(maps.Keys(sent)), slices.Sorted(maps.Keys(received))) {
		if strings.Contains(pair, event.ErrorsKey) { // those come by way of different receivers
			slices.Sort(sent[pair])
			slices.Sort(received[pair])
		}
		out, in := append(sent[pair], "nothing"), append(received[pair], "nothing")
		for i := range min(len(out), len(in)) {
			if out[i] != in[i] {
				return fmt.Errorf("a send is lost, repeated or out of order: %q was received where %q was sent", in[i], out[i])
			}
		}
	}
	if b.listed != len(b.failed) {
		return fmt.Errorf("%d sends have failed, and %s lists %d", len(b.failed), event.ErrorsKey, b.listed)
	}
	if i := slices.IndexFunc(b.Confirmed, func(id string) bool { return !known[id] }); i >= 0 {
		return fmt.Errorf("the confirmed transfer %q is lost", b.Confirmed[i])
	} else if total != 0 {
		return fmt.Errorf("the balances add up to %d, not to 0", total)
	}
	return nil
}

// CheckFeed returns an error unless the consumers' copies, together, equal the store. They may still be catching up.
func (b *Books) CheckFeed(consumers []*Consumer) error {
	all, keys := Copy{}, 0
	for _, c := range consumers {
		maps.Copy(all, c.Copy)
		keys += len(c.Copy)
	}
	if len(all) != keys {
		return errors.New("a key is in two of the feed's streams")
	}
	for _, key := range slices.Sorted(maps.Keys(b.values)) {
		stored, copied := b.values[key], all[key]
		if delete(all, key); copied == nil {
			copied = new(Value)
		}
		if stored.Text != copied.Text || !slices.Equal(stored.Elements, copied.Elements) {
			return fmt.Errorf("the feed's copy of %s is %q with %d elements, and the store has %q with %d", key, copied.Text, len(copied.Elements), stored.Text, len(stored.Elements))
		}
	}
	if len(all) > 0 {
		return fmt.Errorf("the feed has keys that nobody wrote, such as %q", slices.Sorted(maps.Keys(all))[0])
	}
	return nil
}
