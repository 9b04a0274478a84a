package proxy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

func readsOf(commands ...string) (m Reads) {
	for _, text := range commands {
		m.All = append(m.All, Read{Words: bytes.Fields([]byte(text))})
	}
	return m
}

// byName has no record for a key that starts with "spread", "large" or "cold", and cannot read the last at all.
type byName struct{}

func (byName) LookUp(l *call.Lookups) {
	for i := range l.Keys {
		l.Keys[i].Ready = l.Keys[i].Key[0] == '{'
	}
}

func (byName) TryRead(c *call.Call) bool {
	key := c.Program.Commands[0][1]
	if c.Reply = append(c.Reply, "+newer\r\n"...); bytes.HasPrefix(key, []byte("large")) {
		c.Reply = append(c.Reply, make([]byte, maxReplyBytes)...)
	}
	return !bytes.HasPrefix(key, []byte("cold"))
}

func TestNoReplyIsOlderThanAnEarlierOneOfItsSlot(t *testing.T) {
	const record, newer = "$-1\r\n", "+newer\r\n"
	for commands, want := range map[*[]string][]string{
		{"get {a}", "get spread{a}", "get {a}", "get cold{b}", "get {c}"}: {record, newer, newer, "", record},
		{"get {a}", "get large{b}", "get {c}"}:                            {record, "", ""},
		{"get {a}", "del {a}"}:                                            {"", ""},
		{"mget {a} {a}b", "get {a}"}:                                      {newer, newer},
		{"get"}:                                                           {""},
	} {
		m := readsOf(*commands...)
		new(Answerer).Answer([]*Reads{&m}, byName{}, func() time.Duration { return 0 }, func(*Reads) {})
		if !slices.EqualFunc(m.All, want, func(r Read, want string) bool { return string(r.Reply) == want }) {
			t.Errorf("%q got %v", *commands, m.All)
		}
	}
}

// byStream has records only for the keys of odd streams, and counts its lookups.
type byStream struct{ lookups int }

func (b *byStream) LookUp(l *call.Lookups) {
	b.lookups++
	for i := range l.Keys {
		l.Keys[i].Ready = l.Keys[i].Stream%2 == 1
	}
}

func (*byStream) TryRead(c *call.Call) bool {
	c.Reply = fmt.Appendf(c.Reply, "+%d %s\r\n", c.Stream, c.Program.Commands[0][1])
	return true
}

func TestQuestionsThatShareALookupGetWhatEachWouldAlone(t *testing.T) {
	answers := func(seed uint64, together int) (replies []string, lookups int) {
		random := rand.New(rand.NewPCG(seed, 0))
		var questions []*Reads
		for stream := range call.Stream(200) {
			var commands []string
			for range random.IntN(1 << random.IntN(8)) {
				name := []string{"get", "exists", "hgetall"}[random.IntN(3)]
				if random.IntN(100) == 0 {
					name = "del"
				}
				commands = append(commands, fmt.Sprint(name, " k", random.Int()))
			}
			m := readsOf(commands...)
			m.Stream, m.RESP3, questions = stream, random.IntN(2) == 0, append(questions, &m)
		}
		a, data := new(Answerer), new(byStream)
		for some := range slices.Chunk(questions, together) {
			a.Answer(some, data, func() time.Duration { return 0 }, func(m *Reads) {
				for _, r := range m.All {
					replies = append(replies, string(r.Reply))
				}
				replies = append(replies, fmt.Sprint(m.Stream, m.Answer))
			})
		}
		return replies, data.lookups
	}
	for seed := range uint64(20) {
		want, apart := answers(seed, 1)
		if got, shared := answers(seed, 200); !slices.Equal(got, want) || shared >= apart*3/4 {
			t.Errorf("seed %d: the answers differ, or took %d lookups against %d", seed, shared, apart)
		}
	}
}

func TestSlowReadsAreLeftToCalls(t *testing.T) {
	for read, want := range map[string]int{"get spread{a}": 3, "get {a}": 4 * call.MaxLookups} {
		m, clock := readsOf(slices.Repeat([]string{read}, MaxReads)...), time.Duration(0)
		new(Answerer).Answer([]*Reads{&m}, byName{}, func() time.Duration {
			clock += maxTime / 4
			return clock
		}, func(*Reads) {})
		if got := slices.IndexFunc(m.All, func(r Read) bool { return len(r.Reply) == 0 }); got != want {
			t.Errorf("the first %q with no reply is at %d, want %d", read, got, want)
		}
	}
}

func TestASlowNodeIsNotWaitedForUntilItAnswersInTime(t *testing.T) {
	var sent []Reads
	s, ended := NewSender(7, func(_ topology.NodeID, m *Reads) { sent = append(sent, *m) }), 0
	b := &Batch{Node: 2, Reads: readsOf("get a"), Done: func() { ended++ }}
	expect := func(what string, wantSent, wantEnded int, reply string) {
		t.Helper()
		if len(sent) != wantSent || ended != wantEnded || string(b.All[0].Reply) != reply {
			t.Fatalf("after %s, %d were sent and %d ended, with the reply %q", what, len(sent), ended, b.All[0].Reply)
		}
	}
	answer := func(from topology.NodeID, i int) {
		s.Receive(from, &Reads{Number: sent[i].Number, All: slices.Repeat([]Read{{Reply: []byte("x")}}, len(sent[i].All))})
	}
	s.Send(b, 0)
	s.Advance(s.Advance(0))
	answer(2, 0)
	expect("a late answer", 1, 1, "")
	s.Send(b, Patience)
	s.Send(b, Patience)
	expect("one probe", 2, 3, "")
	answer(2, 1)
	s.Send(b, Patience)
	answer(3, 2)
	expect("another node's answer", 3, 3, "")
	answer(2, 2)
	answer(2, 2)
	expect("its own", 3, 4, "x")
}
