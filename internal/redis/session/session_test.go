package session

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/lane"
)

var (
	firstFounding = founding.NewID(1<<20, 6)
	today         = time.UnixMilli(1_800_000_000_042)
)

func clusterOf(key, id string, of founding.ID) Cluster {
	return Cluster{ID: id, Key: []byte(key), Founding: func() founding.ID { return of }, Date: func() time.Duration { return time.Duration(today.UnixNano()) }}
}

// newIssuer returns a process that has been up for a while, on the given clock.
func newIssuer(t testing.TB, clock *time.Duration, headStart time.Duration) *Issuer {
	t.Helper()
	issuer, err := NewIssuer(clusterOf("key", "cluster", firstFounding))
	if err != nil {
		t.Fatal(err)
	}
	if clock != nil {
		issuer.uptime = func() time.Duration { return *clock + headStart }
	}
	return issuer
}

func open(t testing.TB, issuer *Issuer, token string, shard topology.Shard) *Session {
	t.Helper()
	s := new(Session)
	if err := issuer.Open(s, []byte(token), shard); err != nil {
		t.Fatalf("%q: %v", token, err)
	}
	return s
}

func advance(t testing.TB, issuer *Issuer, token string, shard topology.Shard, seen lane.Vector) string {
	t.Helper()
	return string(issuer.Issue(open(t, issuer, token, shard), lane.Cursor{Positions: seen}))
}

func TestTokenChangesOnlyWithNews(t *testing.T) {
	var clock time.Duration
	a, b := newIssuer(t, &clock, 0), newIssuer(t, &clock, time.Hour)
	token := advance(t, a, "", 3, lane.Vector{5, 0, 9})
	if again := advance(t, b, token, 3, lane.Vector{5, 0, 8}); again != token {
		t.Errorf("%q became %q", token, again)
	}
	token = advance(t, b, token, 3, lane.Vector{4, 1})
	if got, want := open(t, a, token, 3).After, (lane.Vector{5, 1, 9}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	if s := open(t, a, token, 4); s.After != (lane.Vector{}) || s.Strong {
		t.Errorf("another shard needs %v, strong %v", s.After, s.Strong)
	}
}

func TestEachPositionKeepsItsMark(t *testing.T) {
	issuer := newIssuer(t, nil, 0)
	token := advance(t, issuer, "", 3, lane.Vector{5, 0, 9, 2}) // as format 4 wrote it
	for _, seen := range []lane.Cursor{
		{Positions: lane.Vector{6, 0, 9}, Marks: lane.TenureIDs{11, 0, 12}},
		{Positions: lane.Vector{6, 0, 8, 3}, Marks: lane.TenureIDs{13, 0, 14, math.MaxUint32}},
	} {
		var s Session
		s.CopyFrom(open(t, issuer, token, 3))
		token = string(issuer.Issue(&s, seen))
	}
	want := lane.Cursor{Positions: lane.Vector{6, 0, 9, 3}, Marks: lane.TenureIDs{11, 0, 0, math.MaxUint32}, Begun: lane.Date(today.UnixMilli())}
	if got := open(t, issuer, token, 3).Cursor(); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

// That is all that a shard has to go by, once the token has dropped its entry.
func TestATokenRemembersWhenItsSessionBegan(t *testing.T) {
	var clock time.Duration
	issuer := newIssuer(t, &clock, 0)
	if fresh := open(t, issuer, "", 1).Cursor(); fresh != (lane.Cursor{}) {
		t.Errorf("a session without a token has seen %+v", fresh)
	}
	token := advance(t, issuer, "", 1, lane.Vector{5})
	issuer.cluster.Date = func() time.Duration { return time.Duration(today.Add(time.Hour).UnixNano()) }
	clock += 2 * lifetime
	for shard := range topology.Shard(100) { // until it overflows
		var s Session
		s.CopyFrom(open(t, issuer, token, 2+shard))
		token = string(issuer.Issue(&s, lane.Cursor{Positions: lane.Vector{7}}))
	}
	if got := open(t, issuer, token, 1).Cursor(); got != (lane.Cursor{Begun: lane.Date(today.UnixMilli())}) {
		t.Errorf("the token says %+v", got)
	}
}

// v0.6.0 issued this one, for position 5 of shard 1.
func TestATokenOfAnEarlierReleasePassesOnlyInAClusterOfThat(t *testing.T) {
	const token = "AQ8BAJk_nrKWmwAAAAABBTJ0kGDXaXZA"
	upgraded, _ := NewIssuer(clusterOf("key", "cluster", founding.NewID(1<<20, 5)))
	for _, token := range []string{token, advance(t, upgraded, token, 2, lane.Vector{7})} {
		if got := open(t, upgraded, token, 1).Cursor(); got != (lane.Cursor{Positions: lane.Vector{5}, Begun: unknownDate}) {
			t.Errorf("%q says %+v", token, got)
		}
	}
	for of, want := range map[founding.ID]error{0: ErrUnfounded, firstFounding: ErrForged} {
		other, _ := NewIssuer(clusterOf("key", "cluster", of))
		if err := other.Open(new(Session), []byte(token), 1); !errors.Is(err, want) {
			t.Errorf("under the founding %v it gave %v", of, err)
		}
	}
}

func TestBadTokens(t *testing.T) {
	issuer := newIssuer(t, nil, 0)
	token := advance(t, issuer, "", 1, lane.Vector{1000, 2000})
	bad := []string{token + "A", token[:4] + "\n" + token[4:], " " + token}
	for i := range token {
		for _, c := range "Aa0-_=" {
			if changed := token[:i] + string(c) + token[i+1:]; changed != token {
				bad = append(bad, changed, token[:max(i, 1)])
			}
		}
	}
	for _, token := range bad {
		if issuer.Open(new(Session), []byte(token), 1) == nil {
			t.Errorf("%q was accepted", token)
		}
	}
	for _, other := range []Cluster{
		clusterOf("key", "another cluster", firstFounding), clusterOf("another key", "cluster", firstFounding),
		clusterOf("key", "cluster", founding.NewID(2<<20, 6)),
	} {
		foreign, _ := NewIssuer(other)
		if err := foreign.Open(new(Session), []byte(token), 1); !errors.Is(err, ErrForged) {
			t.Errorf("%q, %q, %v: got %v", other.Key, other.ID, other.Founding(), err)
		}
	}
}

func TestOnlyTheStampingProcessAgesAnEntry(t *testing.T) {
	var clock time.Duration
	a, b := newIssuer(t, &clock, 0), newIssuer(t, &clock, time.Hour)
	token := advance(t, a, advance(t, b, "", 1, lane.Vector{1}), 2, lane.Vector{2})
	clock += 2 * lifetime
	listed := func(token string) (shards [2]bool) {
		return [2]bool{open(t, a, token, 1).After[0] > 0, open(t, a, token, 2).After[0] > 0}
	}
	if got := listed(advance(t, b, token, 3, lane.Vector{3})); got != [2]bool{false, true} {
		t.Errorf("the older entry's process left %v", got)
	}
	if got := listed(advance(t, a, token, 3, lane.Vector{3})); got != [2]bool{} {
		t.Errorf("the newer entry's process left %v", got)
	}
}

func TestOverflowEndsEvenIfItsProcessIsGone(t *testing.T) {
	var clock time.Duration
	gone, here := newIssuer(t, &clock, 0), newIssuer(t, &clock, time.Hour)
	var token string
	for shard := range topology.Shard(100) {
		token = advance(t, gone, token, shard, lane.Vector{1})
	}
	for position := lane.Position(2); clock <= lifetime; position++ {
		if !open(t, here, token, 0).Strong {
			t.Fatalf("an evicted shard was read locally after %v", clock)
		}
		token = advance(t, here, token, 0, lane.Vector{position})
		clock += time.Second
	}
	if open(t, here, token, 0).Strong {
		t.Error("reads are still strong")
	}
}

// TestTokenCoversWhatStalenessDoesNot takes sessions through several processes,
// and compares their tokens with a plain record of all that they saw.
func TestTokenCoversWhatStalenessDoesNot(t *testing.T) {
	type sight struct {
		at    time.Duration
		shard topology.Shard
		seen  lane.Vector
	}
	cookieSafe := regexp.MustCompile(`^[A-Za-z0-9_-]+$`)
	var strong, local int
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var clock time.Duration
		issuers := []*Issuer{newIssuer(t, &clock, 0), newIssuer(t, &clock, time.Hour), newIssuer(t, &clock, time.Second)}
		shards, pace := 1+random.IntN(120), time.Duration(1+random.IntN(400))*time.Millisecond
		var token string
		var history []sight
		for step := range 500 {
			clock += time.Duration(random.Int64N(int64(pace)))
			issuer, now := issuers[random.IntN(len(issuers))], sight{at: clock, shard: topology.Shard(random.IntN(shards))}
			var s Session
			s.CopyFrom(open(t, issuer, token, now.shard))
			for _, past := range history {
				if !s.Strong && past.shard == now.shard && clock-past.at <= lifetime && !s.After.Covers(&past.seen) {
					t.Fatalf("seed %d, step %d: %v does not cover %v", seed, step, s.After, past)
				}
			}
			if s.Strong {
				strong++
			} else {
				local++
			}
			// Only news is recorded: what is seen again was already final earlier.
			now.seen[random.IntN(len(now.seen))] = lane.Position(step+1) << (seed % 50)
			history, token = append(history, now), string(issuer.Issue(&s, lane.Cursor{Positions: now.seen, Marks: lane.TenureIDs{lane.TenureID(seed % 2)}}))
			if len(token) > MaxTokenBytes || !cookieSafe.MatchString(token) {
				t.Fatalf("seed %d, step %d: token %q", seed, step, token)
			}
		}
	}
	if strong == 0 || local == 0 {
		t.Errorf("%d strong and %d local reads: both were meant to occur", strong, local)
	}
}

// FuzzToken tries each input both as a token and, properly signed, as a token's
// content, which a fuzzer could not otherwise reach.
func FuzzToken(f *testing.F) {
	var clock time.Duration
	issuer := newIssuer(f, &clock, time.Minute)
	issuer.process = processID{}
	f.Add([]byte(advance(f, issuer, "", 1, lane.Vector{1, 2})), uint16(1))
	f.Add(appendEntry(appendEntry(nil, 1, true, issuer.now(), &lane.Cursor{Positions: lane.Vector{7}}), overflowShard, false, stamp{}, &lane.Cursor{}), uint16(1))
	f.Fuzz(func(t *testing.T, input []byte, number uint16) {
		raw := append([]byte{version}, input...)
		raw = binary.LittleEndian.AppendUint64(raw, issuer.sign(raw))
		shard, seen := topology.Shard(number%topology.Slots), lane.Vector{1: math.MaxUint64}
		for _, token := range [][]byte{input, encoding.AppendEncode(nil, raw)} {
			var s Session
			if issuer.Open(&s, token, shard) != nil {
				continue
			}
			next := open(t, issuer, string(issuer.Issue(&s, lane.Cursor{Positions: seen})), shard)
			if !next.After.Covers(&seen) || !next.After.Covers(&s.After) {
				t.Fatalf("%v and %v became %v", s.After, seen, next.After)
			}
		}
	})
}

func BenchmarkOpenAndIssue(b *testing.B) {
	for name, step := range map[string]lane.Position{"unchanged": 0, "advanced": 1} {
		b.Run(name, func(b *testing.B) {
			issuer, seen := newIssuer(b, nil, 0), lane.Vector{1_000_000, 1_000_000, 1_000_000, 1_000_000}
			token := []byte(advance(b, issuer, "", 1, seen))
			seen[0] += step
			var s Session
			for b.Loop() {
				if err := issuer.Open(&s, token, 1); err != nil {
					b.Fatal(err)
				}
				issuer.Issue(&s, lane.Cursor{Positions: seen})
			}
		})
	}
}

func TestASessionThatBeganOnAnUncheckedClockIsOlderThanAnyOrder(t *testing.T) {
	issuer := newIssuer(t, nil, 0)
	issuer.cluster.Date = func() time.Duration { return 0 }
	token := advance(t, issuer, "", 1, lane.Vector{7})
	if begun := open(t, newIssuer(t, nil, 0), token, 2).Cursor().Begun; begun != unknownDate {
		t.Errorf("it began at %d", begun)
	}
}
