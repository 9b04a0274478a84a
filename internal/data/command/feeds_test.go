package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/feeds"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/market"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const feedKey = "feed:{f:0}"

// A fedHome has a feed of the keys that begin with {p}, whose one stream is in another home.
type fedHome struct {
	*home
	stream *home
	feed   event.Feed
	cursor event.Cursor
	lastID string
}

func newFedHome(tb testing.TB) *fedHome {
	h := &fedHome{home: newHome(tb), stream: newHome(tb), lastID: "0"}
	h.feed = event.Feed{ID: 1, Patterns: [][]byte{[]byte("{[pq]}*")}, RetainSeconds: 3600}
	h.env.Log = &engine.Log{Feeds: []event.Feed{h.feed}}
	h.stream.enter([]byte("f:0"))
	h.onStream(event.Open, nil)
	return h
}

func (h *fedHome) onStream(op event.Op, batch []byte) resp.Value {
	return h.parse(h.stream.write(new(RelayProgram(op, []byte(feedKey), event.Encode(&h.feed), batch))))
}

// batch returns one with the last program's events.
func (h *fedHome) batch() *event.Batch {
	after := h.cursor
	h.cursor[0].Position++
	return &event.Batch{After: after, End: h.cursor, Entries: []event.Entry{{Point: h.cursor[0], Events: bytes.Clone(h.runner.Events())}}}
}

func (h *fedHome) relay(p *Program) {
	h.write(p)
	if reply := h.onStream(event.Append, event.Encode(h.batch())); reply.IsError() {
		h.Fatal(reply)
	}
}

// news returns the fields of the entries since its last call.
func (h *fedHome) news() (all [][]string) {
	for entry := range h.stream.do("xrange " + feedKey + " (" + h.lastID + " +").Elements() {
		h.lastID = string(entry.Next().Bytes)
		all = append(all, market.Strings(entry.Next()))
	}
	return all
}

func (h *fedHome) expectNews(text, want string) {
	h.Helper()
	h.relay(program(Multi, text))
	got := strings.ReplaceAll(fmt.Sprint(h.news()), fmt.Sprint(" time ", h.env.NowMillis), "")
	if got != "["+want+"]" {
		h.Fatalf("%s: got %.300s, want [%s]", text, got, want)
	}
}

func TestWhatAFeedSaysOfEachWrite(t *testing.T) {
	h := newFedHome(t)
	h.expectNews("set {p}a 1; set other{p} 1; get {p}a", "[key {p}a op set type string value 1 version 1]")
	h.expectNews("hset {p}h f v; lpush {p}a wrongtype", "[key {p}h op set type hash +f v version 2]")
	h.expectNews("del {p}h; hs.require {p}a missing", "")
	h.expectNews("rename {p}h {p}g", "[key {p}h op del type none version 3] [key {p}g op set type hash +f v version 4]")
	h.expectNews("pexpire {p}a 5", "[key {p}a op set type string expires 1800000000005 value 1 version 5]")
	h.env.NowMillis += 10
	h.expectNews("hs.require {p}a exists", "[key {p}a op expired type none version 6]")
	h.fill("zadd", "{p}z", 1000)
	h.expectNews("zadd {p}z 1.5 m7; zrem {p}z m8", "[key {p}z op update type zset +m7 1.5 version 7] [key {p}z op update type zset -m8  version 8]")
	h.expectNews("xadd {p}s 1-1 f v; xgroup create {p}s g 0", "[key {p}s op set type stream +1-1 f v version 9]")
	h.fill("sadd", "other{p}set", engine.MaxLoggedMembers+1)
	h.expectNews("rename other{p}set {p}set", "[key {p}set op set type set omitted 1 version 10]")
}

// valueOf reads a key by ordinary commands.
func (h *home) valueOf(key string) *market.Value {
	v := &market.Value{Type: string(h.do("type " + key).Bytes), Members: map[string]string{}}
	if at := h.do("pexpiretime " + key).Int; at > 0 {
		v.Expires = fmt.Sprint(at)
	}
	pairs := func(prefix string, all []string) {
		for ; len(all) > 0; all = all[2:] {
			v.Members[prefix+all[0]] = all[1]
		}
	}
	switch v.Type {
	case "none":
		return nil
	case "string":
		v.Text = string(h.do("get " + key).Bytes)
	case "list":
		v.Elements = market.Strings(h.do("lrange " + key + " 0 -1"))
	case "hash":
		pairs("", market.Strings(h.do("hgetall "+key)))
	case "zset":
		pairs("", market.Strings(h.do("zrange "+key+" 0 -1 withscores")))
	case "set":
		for _, member := range market.Strings(h.do("smembers " + key)) {
			v.Members[member] = ""
		}
	case "stream":
		for entry := range h.do("xrange " + key + " - +").Elements() {
			pairs(string(entry.Next().Bytes)+" ", market.Strings(entry.Next()))
		}
	}
	return v
}

func TestAFeedRebuildsEveryTypeOfValue(t *testing.T) {
	// K is a key, N a number, W a word and L a long one. What follows a bar is repeated, now and then many times.
	templates := map[string]string{
		"s": "set K W,set K L,append K L,setrange K N00 W,incr K,getdel K",
		"h": "hset K | N W,hdel K | N,hincrby K N 1,hset K N L",
		"t": "sadd K | N,srem K | N,spop K 3,smove K K N,sunionstore K K K",
		"z": "zadd K | N N,zrem K | N,zpopmin K 3,zremrangebyrank K 5 N,zincrby K 0.5 N,zunionstore K 2 K K",
		"l": "rpush K | W,lpush K | W,rpush K L L L L,lpop K 3,rpop K,lset K N W,lrem K 0 W,lrem K -2 W,ltrim K 2 N,linsert K before W W,lmove K K left right",
		"x": "xadd K * a L b W,xadd K N-* a W,xadd K maxlen 3 * a W,xdel K N-0,xtrim K maxlen 2,xgroup create K g 0 mkstream,xreadgroup group g c streams K >",
	}
	for kind, commands := range templates {
		h, random, copied := newFedHome(t), rand.New(rand.NewPCG(1, uint64(kind[0]))), market.Copy{}
		keys, choices := []string{"{p}1", "{p}2", "other{p}"}, strings.Split(strings.Repeat(commands+",", 4)+"del K,rename K K,copy K K replace,pexpire K N,persist K", ",")
		fill := func(template string) (text string) {
			for _, c := range template {
				n := random.IntN(400)
				words := map[rune]string{'K': keys[n%3], 'N': strconv.Itoa(n), 'W': "w" + strconv.Itoa(n%40), 'L': strings.Repeat(strconv.Itoa(n), 30*n+1)}
				if word, found := words[c]; found {
					text += word
				} else {
					text += string(c)
				}
			}
			return text
		}
		for step := range 1000 {
			once, repeated, _ := strings.Cut(choices[random.IntN(len(choices))], "|")
			text := fill(once + strings.Repeat(repeated, 1+150*(random.IntN(6)/5)))
			if h.relay(program(Single, text)); step%50 == 0 {
				clear(copied)
				for _, key := range keys[:2] {
					h.relay(new(RelayProgram(event.Announce, event.Encode(&h.feed), []byte(key))))
				}
			}
			h.env.NowMillis += 10
			h.relay(program(Single, "exists {p}1 {p}2"))
			for _, fields := range h.news() {
				if err := copied.Apply(fields); err != nil {
					t.Fatal(err)
				}
			}
			for _, key := range keys[:2] {
				if want := h.valueOf(key); !reflect.DeepEqual(copied[key], want) {
					t.Fatalf("after %.80s, the copy of %s is %.200s, not %.200s", text, key, fmt.Sprint(copied[key]), fmt.Sprint(want))
				}
			}
		}
	}
}

func TestAStreamTakesEachBatchOnceAndInOrder(t *testing.T) {
	h := newFedHome(t)
	h.do("set {p}a 1")
	first := h.batch()
	h.do("set {p}a 2")
	second := h.batch()
	if reply := h.onStream(event.Append, event.Encode(second)); !reply.IsError() {
		t.Fatal("a batch has overtaken another")
	}
	both := &event.Batch{End: second.End, Entries: append(first.Entries, second.Entries...)}
	for _, b := range []*event.Batch{first, first, both, second, first} {
		h.onStream(event.Append, event.Encode(b))
	}
	h.stream.check("xlen "+feedKey, ":2")
}

func TestAReaderThatFallsBehindAFeedGetsAnError(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	s.expect(program(Multi, "xgroup create feed:{f:0} slow 0; xgroup create feed:{f:0} quick 0"), "*2 +OK +OK")
	h.relay(program(Single, "mset {p}a 1 {p}b 1"))
	s.check("xreadgroup group quick c streams feed:{f:0} >", "*1 …")
	if h.onStream(event.Tend, nil); len(s.effects) > 0 {
		t.Error("tending has written with nothing to do")
	}
	s.env.NowMillis += 3601_000
	h.relay(program(Single, "set {p}a 2"))
	h.onStream(event.Tend, nil)
	s.check("xlen feed:{f:0}", ":1")
	s.check("xreadgroup group quick c streams feed:{f:0} >", "*1 …")
	s.check("xreadgroup group quick c streams feed:{f:0} 0", "-GAP …")
	s.check("xreadgroup group slow c streams feed:{f:0} >", "-GAP …")
	s.check("xread streams feed:{f:0} 1800000000000-1000000001", "-GAP …")
	s.check("xread streams feed:{f:0} 1800000000000-1000000002", "*1 …")
	s.check("xread streams feed:{f:0} 0", "*1 …")
	s.check("xgroup setid feed:{f:0} slow 0", "+OK")
	s.check("xreadgroup group slow c streams feed:{f:0} >", "*1 …")
	s.expect(program(Ready, "xread streams feed:{f:0} 1-1"), ":2147483647")
}

func TestAPlainReaderOfAFeedThatIsGoneGetsAnError(t *testing.T) {
	h := newFedHome(t)
	h.stream.env.NowMillis++
	h.expectNews("set {p}a 1", "[key {p}a op set type string value 1 version 1]")
	read := "xread streams " + feedKey + " " + h.lastID
	h.stream.check(read, "*-1")
	h.onStream(event.Remove, nil)
	restored := newHome(t)
	restored.enter([]byte("f:0"))
	for _, s := range []*home{h.stream, restored} {
		s.check(read, "-GAP …")
		s.expect(program(Ready, read), ":2147483647")
		s.check("xgroup create "+feedKey+" g $ mkstream", "+OK")
		s.check(read, "-GAP …")

		// An application's own stream may have such a name, or such an ID.
		for _, id := range []string{"0", "$"} {
			s.check("xread streams "+feedKey+" "+id, "*-1")
		}
		s.check("xread streams jobs:{f:0} "+h.lastID, "*-1")
	}
	for _, id := range []string{"1800000000000", "1800000000000-7", "1800000000000-18446744073709551615"} {
		restored.check("xread streams "+feedKey+" "+id, "*-1")
		h.stream.check("xread streams "+feedKey+" "+id, "-GAP …")
	}
}

func TestAStreamGoesOnAfterDataIsGivenUp(t *testing.T) {
	h := newFedHome(t)
	h.cursor[0].Epoch = 1 << 30
	for _, lose := range []func(){
		func() { h.cursor[0].Epoch = 1 << 29 }, // the source starts empty for a second time
		func() { // the stream's own shard does
			empty := newHome(t)
			empty.env, empty.slot, h.stream = h.stream.env, h.stream.slot, empty
		},
	} {
		h.do("set {p}a 1")
		b := h.batch()
		b.After = event.Cursor{}
		if h.onStream(event.Append, event.Encode(b)); len(h.news()) != 1 {
			t.Fatal("the stream has passed over a change")
		}
		lose()
		h.stream.env.NowMillis++
		h.onStream(event.Interrupt, event.Encode(&event.Batch{End: h.cursor}))
		h.stream.check("xread streams feed:{f:0} "+h.lastID, "-GAP …")
	}
	for _, version := range []uint64{5, 4} {
		h.write(new(RelayProgram(event.Adopt, event.Encode(&event.Catalog{Version: version}))))
		var g event.Catalog
		if event.Decode(h.parse(h.write(new(RelayProgram(event.ReadCatalog)))).Bytes, &g) != nil || g.Version != 5 {
			t.Errorf("the master catalog has version %d", g.Version)
		}
	}
}

func TestARestoreOfFoldersGivesAGapBeforeAnyNewEntry(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	s.check("xgroup create feed:{f:0} g 0", "+OK")
	for _, first := range []func(){
		func() { h.relay(program(Single, "set {p}a 1")) },
		func() {
			for len(h.onStream(event.Untended, nil).Bytes) > 0 {
				h.onStream(event.Tend, nil)
			}
		},
	} {
		s.env.Founding--
		first()
		s.check("xreadgroup group g c streams feed:{f:0} >", "-GAP …")
		s.check("xgroup setid feed:{f:0} g 0", "+OK")
		h.relay(program(Single, "set {p}a 2"))
		s.check("xreadgroup group g c streams feed:{f:0} >", "*1 …")
	}
}

func TestNoStoredReplyHasAFeedsValues(t *testing.T) {
	h := newFedHome(t)
	h.stream.check("xgroup create feed:{f:0} g 0", "+OK")
	h.relay(program(Single, "set {p}a secret"))
	for _, read := range []string{
		"xreadgroup group g c streams feed:{f:0} >", "xrange feed:{f:0} - +", "xinfo stream feed:{f:0}",
		"eval return(redis.pcall('xrange',KEYS[1],'-','+')) 1 feed:{f:0}",
	} {
		p := program(Atomic, read)
		p.Once = []byte(read)
		h.stream.expect(p, "-ERR a feed cannot be read under a ONCE id…")
	}
	h.stream.check("xreadgroup group g c streams feed:{f:0} >", "*1 …")
}

func TestAFeedTakesOverOnlyAStreamWithoutEntries(t *testing.T) {
	h := newFedHome(t)
	h.onStream(event.Remove, nil)
	h.feed.ID++
	for _, text := range []string{"set feed:{f:0} mine", "xadd feed:{f:0} * a b"} {
		if h.stream.do(text); !h.onStream(event.Open, nil).IsError() {
			t.Errorf("a feed has overwritten the key of %q", text)
		}
		h.stream.check("del feed:{f:0}", ":1")
	}
	h.stream.check("xgroup create feed:{f:0} early $ mkstream", "+OK")
	h.onStream(event.Open, nil)
	h.relay(program(Single, "set {p}a 1"))
	h.stream.check("xreadgroup group early c streams feed:{f:0} >", "*1 …")
	h.stream.check("xread streams feed:{f:0} 1700000000000-0", "-GAP …")
}

func TestNoClientCanChangeAFeedsEntries(t *testing.T) {
	h := newFedHome(t)
	h.relay(program(Single, "set {p}a 1"))
	for _, text := range []string{"xadd K * a b", "xtrim K maxlen 0", "xdel K 1-1", "xsetid K 9-9", "del K", "set K 1", "expire K 1", "rename K K2", "copy K K2"} {
		h.stream.check(strings.ReplaceAll(text, "K", feedKey), "-"+string(engine.ErrFeedStream))
	}
	h.stream.check("hs.erase {f:0}", ":0")
	h.stream.check("xlen "+feedKey, ":1")
	if keys := restores.Loadable(h.stream.contents(), nil, 0).Keys; keys > 0 {
		t.Error("a restore would bring the stream back")
	}
}

func TestAnErasureReachesTheFeed(t *testing.T) {
	h := newFedHome(t)
	in := func(name, text string) {
		h.enter([]byte(name))
		h.relay(program(Multi, text))
	}
	for range 3 * feeds.MaxRedactions {
		in("p", "set {p}a secret; set {p}gone secret; del {p}gone")
		in("q", "set {q}a private")
	}
	in("p", "hs.erase {p}; set {p}a anew")
	h.onStream(event.Tend, nil)
	if seen := fmt.Sprint(h.news()); strings.Contains(seen, "secret") || strings.Count(seen, "private") != 3*feeds.MaxRedactions {
		t.Error("readers see erased values, or have lost others")
	}
	in("q", "hs.erase {q}") // amid a scrub
	purged := false
	for len(h.onStream(event.Untended, nil).Bytes) > 0 {
		if reply := h.onStream(event.Tend, nil); reply.IsError() {
			t.Fatal(reply)
		}
		purged = bytes.Contains(h.stream.effects, []byte(store.TombstonePrefix))
	}
	if stored := string(h.stream.contents()); strings.Contains(stored, "secret") || strings.Contains(stored, "private") || !strings.Contains(stored, "anew") || !purged {
		t.Errorf("the stream has erased values, lacks a later one, or has asked for no purge (%v)", purged)
	}
}

func TestAScrubGoesThroughAllOfALongStream(t *testing.T) {
	h := newFedHome(t)
	h.enter([]byte("q"))
	for range feeds.TendedEntries/1000 + 1 {
		h.relay(program(Multi, strings.Repeat("set {q}a 1;", 999)+"set {q}a 1"))
	}
	h.enter([]byte("p"))
	h.relay(program(Multi, "set {p}a secret; hs.erase {p}"))
	for len(h.onStream(event.Untended, nil).Bytes) > 0 {
		h.onStream(event.Tend, nil)
	}
	if last := h.stream.do("xrevrange " + feedKey + " + - count 3"); last.IsError() || strings.Contains(fmt.Sprint(last), "secret") {
		t.Errorf("after the scrub, readers get %v", last)
	}
}

func TestAScrubHurriesIfItWouldEndLate(t *testing.T) {
	h := newFedHome(t)
	h.relay(program(Multi, strings.Repeat("set {p}a secret;", 10*feeds.MaxRedactions)+"hs.erase {p}"))
	if len(h.onStream(event.Tend, nil).Bytes) > 0 {
		t.Error("a scrub hurries with an hour to go")
	}
	h.feed.RetainSeconds *= 24
	h.stream.env.NowMillis += 3595_000
	for range 6 { // seconds, in each of which a relay goes on for as long as it is told to
		for len(h.onStream(event.Tend, nil).Bytes) > 0 {
			h.stream.env.NowMillis++
		}
		h.stream.env.NowMillis += 1000
	}
	if len(h.onStream(event.Untended, nil).Bytes) > 0 {
		t.Error("a scrub has taken over an hour")
	}
}

// BenchmarkFeed times each step of a change's way, for one in a batch of 100.
func BenchmarkFeed(b *testing.B) {
	h, set := newFedHome(b), program(Single, "set {p}cart "+strings.Repeat("x", 200))
	b.Run("log", func(b *testing.B) {
		for b.Loop() {
			h.write(set)
		}
	})
	h.write(set)
	h.stream.do("xgroup create feed:{f:0} g 0")
	events := bytes.Repeat(h.runner.Events(), 100)
	for _, steps := range []string{"append", "append+read+ack"} {
		b.Run(steps, func(b *testing.B) {
			h.stream.do("xgroup setid feed:{f:0} g $")
			for range (b.N + 99) / 100 {
				batch := h.batch()
				batch.Entries[0].Events = events
				if h.onStream(event.Append, event.Encode(batch)); steps == "append" {
					continue
				}
				ack, read := program(Single, "xack feed:{f:0} g"), h.stream.do("xreadgroup group g c streams feed:{f:0} >")
				read = read.Next()
				read.Next()
				for entry := range read.Next().Elements() {
					ack.Commands[0] = append(ack.Commands[0], entry.Next().Bytes)
				}
				h.stream.expect(ack, ":100")
			}
		})
	}
}

func TestAfterAGapAReaderCanHaveTheEntriesThatAreLeft(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	expectValues := func(read, want string) {
		t.Helper()
		reply := s.do(read)
		if got := strings.Join(regexp.MustCompile(`old\b|new|GAP`).FindAllString(reply.String(), -1), " "); got != want {
			t.Fatalf("%s gives %v, not %s", read, reply, want)
		}
	}
	s.check("xgroup create feed:{f:0} g 0", "+OK")
	h.relay(program(Single, "mset {p}a old {p}b old"))
	s.env.Founding--
	s.env.NowMillis += 1800_000
	h.relay(program(Single, "set {p}a new"))
	expectValues("xreadgroup group g c streams feed:{f:0} >", "GAP")
	s.check("xgroup setid feed:{f:0} g 0", "+OK")
	expectValues("xreadgroup group g c count 1 streams feed:{f:0} >", "old")
	expectValues("xreadgroup group g c streams feed:{f:0} >", "old new")

	// A reader that is new has yet to be told.
	expectValues("xread streams feed:{f:0} 0", "old old")
	s.check("xgroup create feed:{f:0} fresh 0", "+OK")
	for _, want := range []string{"old", "old", "GAP"} {
		expectValues("xreadgroup group fresh c count 1 streams feed:{f:0} >", want)
	}

	s.check("xgroup setid feed:{f:0} fresh 0", "+OK")
	s.env.NowMillis += 1801_000
	h.onStream(event.Tend, nil)
	expectValues("xreadgroup group fresh c streams feed:{f:0} >", "GAP")
}

func TestPendingEntriesThatAreGoneGiveAGapUntilSetID(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	s.check("xgroup create feed:{f:0} g 0", "+OK")
	for _, consumer := range []string{"c", "d"} {
		h.relay(program(Single, "set {p}a old"))
		s.check("xreadgroup group g "+consumer+" streams feed:{f:0} >", "*1 …")
	}
	s.env.NowMillis += 3601_000
	h.relay(program(Single, "set {p}a new"))
	s.check("xreadgroup group g c streams feed:{f:0} >", "*1 …")
	h.onStream(event.Tend, nil)
	s.check("xautoclaim feed:{f:0} g e 0 0", "-GAP …")
	s.check("xclaim feed:{f:0} g e 0 1800000000000-1000000001", "-GAP …")
	s.check("xgroup setid feed:{f:0} g 0", "+OK")
	s.check("xpending feed:{f:0} g", "*4 :1 …")
	s.check("xreadgroup group g c streams feed:{f:0} 0", "*1 *2 $10 feed:{f:0} *1 …")
	s.check("xreadgroup group g d streams feed:{f:0} 0", "*1 *2 $10 feed:{f:0} *0")
}

func TestAnyNumberOfAFeedsPendingEntriesCanBeReadAgain(t *testing.T) {
	for _, write := range []string{"set {p}a " + strings.Repeat("x", 4<<20), strings.Repeat("set {p}a 1;", 999) + "hs.erase {p}"} {
		h := newFedHome(t)
		h.stream.check("xgroup create feed:{f:0} g 0", "+OK")
		for range 17 {
			h.relay(program(Multi, write))
			h.stream.check("xreadgroup group g c streams feed:{f:0} >", "*1 …")
		}
		h.stream.check("xreadgroup group g c streams feed:{f:0} 0", "*1 …")
		h.stream.check("xgroup setid feed:{f:0} g 0", "+OK")
		h.stream.check("xreadgroup group g d streams feed:{f:0} >", "*1 …")
	}
}

func TestAFeedThatARestoreLeavesOutGivesAnyReaderAnError(t *testing.T) {
	h, restored := newFedHome(t), newHome(t)
	restored.enter([]byte("f:0"))
	for _, piece := range h.stream.loadable() {
		restored.load(restored.env.Partition, "1", "0", restores.LoadPut, piece)
	}
	restored.check("xread streams feed:{f:0} 1800000000000", "-GAP …")
	h.stream = restored
	h.onStream(event.Open, nil) // the new cluster's first feed has the same ID
	h.expectNews("set {p}a 1", "[key {p}a op set type string value 1 version 1]")
}

func TestAWaitForAFeedsNewEntriesBeginsAfterItsLastGap(t *testing.T) {
	h, reads := newFedHome(t), 0
	pinned := func() *Program {
		p := program(Single, "xread block 0 streams feed:{f:0} feed:{f:0} $ $")
		PinIDs(p.Commands[0], func(args [][]byte) ([]byte, bool) {
			reads++
			return h.stream.write(&Program{Commands: [][][]byte{args}}), true
		})
		return p
	}
	early := pinned()
	h.relay(program(Single, "set {p}a 1"))
	h.onStream(event.Interrupt, event.Encode(&event.Batch{End: h.cursor}))
	h.stream.expect(early, "-GAP …")
	if h.stream.expect(pinned(), "*-1"); reads != 2 {
		t.Errorf("two commands have read their one stream %d times", reads)
	}
}

func TestAGroupAtTheOldestEntryHasTimeForItsFirstRead(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	for range 10 {
		h.relay(program(Single, "set {p}a 1"))
		s.env.NowMillis += 30_000
	}
	trimAfter := func(seconds int64) {
		s.env.NowMillis += seconds * 1000
		h.onStream(event.Tend, nil)
	}
	trimAfter(3301)
	s.expect(program(Multi, "xgroup create feed:{f:0} prompt 0; xgroup create feed:{f:0} idle 0"), "*2 +OK +OK")
	for range 2 {
		trimAfter(30)
		s.check("xreadgroup group prompt c count 1 streams feed:{f:0} >", "*1 …")
		trimAfter(60)
		s.check("xreadgroup group prompt c streams feed:{f:0} >", "-GAP …")
		s.check("xgroup setid feed:{f:0} prompt 0", "+OK")
	}
	s.check("xreadgroup group idle c streams feed:{f:0} >", "-GAP …")
}

func TestAScrubCanGoInStepsThatAnyLinkCarries(t *testing.T) {
	h, random := newFedHome(t), rand.NewChaCha8([32]byte{})
	for range feeds.MaxRedactions {
		value := make([]byte, 2000)
		_, _ = random.Read(value)
		h.relay(program(Single, fmt.Sprintf("mset {p}a secret {q}a %x", value)))
	}
	h.relay(program(Single, "hs.erase {p}"))
	for len(h.onStream(event.Untended, nil).Bytes) > 0 {
		if h.onStream(event.Tend, []byte("little")); len(h.stream.effects) > engine.PieceBytes {
			t.Fatalf("a step has written %d bytes", len(h.stream.effects))
		}
	}
	if strings.Contains(fmt.Sprint(h.news()), "secret") {
		t.Error("the scrub has left a value")
	}
}

func TestAGroupThatWasLostWithItsFeedResumesWithAGap(t *testing.T) {
	for _, restored := range []bool{false, true} {
		h := newFedHome(t)
		h.stream.expect(program(Multi, "xgroup create feed:{f:0} g 0 resume; xgroup create feed:{f:0} told 0"), "*2 +OK +OK")
		for range 500 {
			h.relay(program(Single, "set {p}a 1"))
		}
		if pieces := h.stream.loadable(); restored {
			h.stream = newHome(t)
			h.stream.enter([]byte("f:0"))
			h.stream.load("f:0", "1", "0", restores.LoadPut, pieces[0])
		} else {
			h.onStream(event.Remove, nil)
			h.feed.ID++
		}
		s := h.stream
		s.check("xgroup create feed:{f:0} g 0 mkstream resume", "-NOGROUP …")
		s.check("xgroup create feed:{f:0} g 0 mkstream resume entriesread 0", "-NOGROUP …")
		s.check("exists feed:{f:0}", ":0")
		h.onStream(event.Open, nil)
		h.cursor = event.Cursor{}
		h.relay(program(Single, "set {p}a 2"))
		s.expect(program(Multi, "xgroup create feed:{f:0} g 0 resume; xgroup create feed:{f:0} new 0 resume; xgroup create feed:{f:0} told 0"), "*3 +OK +OK +OK")
		for _, name := range []string{"g", "new"} {
			s.check("xreadgroup group "+name+" c streams feed:{f:0} >", "-GAP …")
			s.check("xgroup setid feed:{f:0} "+name+" 0", "+OK")
		}
		for _, name := range []string{"g", "new", "told"} {
			s.check("xreadgroup group "+name+" c streams feed:{f:0} >", "*1 …")
		}
	}
}

func TestAGroupResumesWithAGapAfterARestoreThatHasNoTraceOfIt(t *testing.T) {
	for _, c := range []struct{ dropped, snapshot bool }{{}, {dropped: true}, {snapshot: true}} {
		h := newFedHome(t)
		if c.dropped {
			h.onStream(event.Remove, nil)
		}
		pieces := h.stream.loadable()
		h.stream = newHome(t)
		h.feed.Snapshot = c.snapshot
		h.stream.enter([]byte("f:0"))
		for _, piece := range pieces {
			h.stream.load("f:0", "1", "0", restores.LoadPut, piece)
		}
		h.onStream(event.Open, nil)
		h.relay(program(Single, "set {p}a 1"))
		h.stream.check("xgroup create feed:{f:0} later 0 resume", "+OK")
		h.stream.check("xreadgroup group later c streams feed:{f:0} >", "-GAP …")
	}
}

func TestAGroupResumesWithAGapAfterARestoreToBeforeItsFeed(t *testing.T) {
	restored := newFedHome(t)
	restored.relay(program(Single, "set {p}a 1"))
	restored.stream.check("xgroup create feed:{f:0} older 0 resume", "+OK")
	restored.stream.check("xreadgroup group older c streams feed:{f:0} >", "-GAP …")
}

func TestResumeMeansNothingToAnOrdinaryStream(t *testing.T) {
	h := newHome(t)
	h.check("xgroup create {p}s g 0 mkstream resume", "+OK")
	h.check("xadd {p}s * a 1", "$…")
	h.check("xreadgroup group g c streams {p}s >", "*1 …")
}

func TestADateGivesAGapAfterARestoreToBeforeTheFeed(t *testing.T) {
	knownbug.Expect(t, "vanished-feed-gives-nil", func(t testing.TB) {
		restored := newHome(t)
		restored.enter([]byte("f:0"))
		restored.check("xread streams feed:{f:0} 1800000000000", "-GAP …")
	})
}

func TestANewGroupHasTimeForItsFirstReadAtAFeedsFirstExpiry(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	for range 10 {
		h.relay(program(Single, "set {p}a 1"))
		s.env.NowMillis += 30_000
	}
	s.env.NowMillis += 3290_000
	s.check("xgroup create feed:{f:0} g 0", "+OK")
	for _, left := range []string{":10", ":9", ":8"} {
		h.onStream(event.Tend, nil)
		s.check("xlen feed:{f:0}", left)
		s.env.NowMillis += 25_000
	}
	s.check("xreadgroup group g c count 1 streams feed:{f:0} >", "*1 …")
}

func TestAGroupThatWasLostBeginsAgainFromASnapshot(t *testing.T) {
	h := newFedHome(t)
	s := h.stream
	renew := func(snapshot bool) {
		h.onStream(event.Remove, nil)
		h.feed.ID, h.feed.Snapshot, h.cursor = h.feed.ID+1, snapshot, event.Cursor{}
		h.onStream(event.Open, nil)
		h.relay(program(Single, "set {p}a 1"))
	}
	resume := func() {
		t.Helper()
		s.check("xgroup create feed:{f:0} g 0 resume", "+OK")
		s.check("xreadgroup group g c streams feed:{f:0} >", "-GAP …")
	}
	for _, snapshot := range []bool{true, true, true, false} {
		renew(snapshot)
		resume()
		s.check("xgroup setid feed:{f:0} g 0", "+OK")
		s.check("xgroup create feed:{f:0} g 0 resume", "-BUSYGROUP …")
		s.check("xreadgroup group g c streams feed:{f:0} >", "*1 …")
	}
	expire := func() {
		s.env.NowMillis += 20_000
		h.onStream(event.Tend, nil)
	}
	for _, lose := range []func(){expire, func() { h.onStream(event.Interrupt, event.Encode(new(event.Batch))) }} {
		renew(true)
		s.env.NowMillis += 3590_000
		lose()
		resume()
		renew(true)
		s.env.NowMillis += 3590_000
		s.check("xgroup create feed:{f:0} g 0 resume", "+OK")
		lose()
		s.check("xreadgroup group g c streams feed:{f:0} >", "-GAP …")
	}
}

// Or else a lost group would take the new feed's entries for repeats.
func TestVersionsFallOnlyAfterAGap(t *testing.T) {
	h := newFedHome(t)
	change := func() int {
		h.relay(program(Single, "set {p}a 1"))
		news := h.news()
		fields := news[len(news)-1]
		version, err := strconv.Atoi(fields[len(fields)-1])
		if err != nil {
			t.Fatal(err)
		}
		return version
	}
	last := max(change(), change())
	h.onStream(event.Remove, nil)
	h.feed.ID++
	h.feed.Snapshot, h.cursor = true, event.Cursor{}
	h.stream.env.NowMillis++
	h.onStream(event.Open, nil)
	if next := change(); next > last {
		t.Fatalf("version %d follows %d, so no gap is needed", next, last)
	}
	h.stream.check("xgroup create feed:{f:0} lost 0 resume", "+OK")
	h.stream.check("xreadgroup group lost c streams feed:{f:0} >", "-GAP …")
}
