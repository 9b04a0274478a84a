package history

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// at places an operation in time, in milliseconds.
func at(region string, start, end int, op Op) Op {
	op.Partition, op.Region, op.Node = "u1", region, region+"-1"
	op.Start, op.End = time.Duration(start)*time.Millisecond, time.Duration(end)*time.Millisecond
	return op
}

func far(op Op) Op {
	op.Distance = 180 * time.Millisecond
	return op
}

func wrote(id ID, position int) Op    { return Op{Kind: Write, ID: id, Position: position, Outcome: OK} }
func tried(id ID, outcome Outcome) Op { return Op{Kind: Write, ID: id, Outcome: outcome} }
func saw(level Level, id ID) Op       { return Op{Kind: Read, Level: level, ID: id, Outcome: OK} }
func home(region, epoch string) Op    { return Op{Kind: Route, Home: region, Epoch: epoch, Outcome: OK} }
func scan(id ID, found bool) Op       { return Op{Kind: Scan, ID: id, Found: found, Outcome: OK} }

func audit(journal ...ID) Op {
	return at("west", 900_000, 900_001, Op{Kind: Audit, Level: Strong, Journal: journal, Outcome: OK})
}

func guard(expect int, op Op) Op { op.Guarded, op.Expect = true, expect; return op }
func token(step int, op Op) Op   { op.Session, op.Step = 7, step; return op }
func piped(step int, op Op) Op   { op.Ordered = true; return token(step, op) }

var westCut = []Fault{{Name: "cut west", Isolated: "west", Mute: true, Start: time.Second, End: 9 * time.Second}}

var scenarios = []struct {
	name    string
	ops     []Op
	faults  []Fault
	options Options
	broken  Promise // empty if the history is legal
	shown   int     // operations in the report
}{
	{name: "a confirmed write is lost", broken: Durability, shown: 2,
		ops: []Op{at("west", 0, 60, wrote(1, 1)), audit()}},
	{name: "unknown writes may land late or never",
		ops: []Op{at("west", 0, 60, tried(1, Unknown)), at("west", 0, 60, tried(2, Unknown)), at("east", 70, 80, wrote(3, 1)), audit(3, 1)}},
	{name: "two homes confirm the same position", broken: Linearizability, shown: 2,
		ops: []Op{at("west", 0, 60, wrote(1, 1)), at("east", 0, 60, wrote(2, 1)), audit(1, 2)}},
	{name: "a later write is ordered first", broken: Linearizability, shown: 2,
		ops: []Op{at("west", 0, 60, wrote(1, 2)), at("east", 70, 90, wrote(2, 1)), audit(2, 1)}},
	{name: "clock uncertainty excuses a close call", options: Options{Uncertainty: 15 * time.Millisecond},
		ops: []Op{at("west", 0, 60, wrote(1, 2)), at("east", 70, 90, wrote(2, 1)), audit(2, 1)}},
	{name: "a strong read is stale", broken: Linearizability, shown: 2,
		ops: []Op{at("west", 0, 60, wrote(1, 1)), at("east", 70, 90, saw(Strong, 0)), audit(1)}},
	{name: "strong reads go backward during a write", broken: Linearizability, shown: 2,
		ops: []Op{at("west", 0, 500, wrote(1, 1)), at("east", 10, 20, saw(Strong, 1)), at("north", 30, 40, saw(Strong, 0)), audit(1)}},
	{name: "a guard passes wrongly", broken: Linearizability, shown: 2,
		ops: []Op{at("west", 0, 60, guard(0, wrote(1, 1))), at("east", 0, 60, guard(0, wrote(2, 2))), audit(1, 2)}},
	{name: "a guard fails on stale state", broken: Linearizability, shown: 2,
		ops: []Op{at("west", 0, 60, guard(0, wrote(1, 1))), at("east", 70, 90, guard(1, tried(2, Aborted))), audit(1)}},
	{name: "a guard fails on a write that is then undone", broken: Linearizability, shown: 1,
		ops: []Op{at("west", 0, 60, guard(0, tried(1, Unknown))), at("west", 10, 20, guard(0, tried(2, Aborted))), audit()}},
	{name: "racing guards have one winner",
		ops: []Op{at("west", 0, 60, guard(0, tried(1, Aborted))), at("east", 10, 90, guard(0, wrote(2, 1))), audit(2)}},
	{name: "one epoch has two homes", broken: Linearizability, shown: 2,
		ops: []Op{at("west", 0, 1, home("west", "3")), at("east", 5, 6, home("east", "3")), audit()}},
	{name: "a traveller misses their own write", broken: SessionOrder, shown: 2,
		ops: []Op{at("west", 0, 60, token(1, wrote(1, 1))), at("east", 61, 62, token(2, saw(Session, 0))), audit(1)}},
	{name: "a session's reads go backward", broken: SessionOrder, shown: 2,
		ops: []Op{at("north", 0, 60, wrote(1, 1)), at("west", 61, 62, token(1, saw(Session, 1))), at("east", 63, 64, token(2, saw(Session, 0))), audit(1)}},
	{name: "a scan misses what its connection read", broken: SessionOrder, shown: 2,
		ops: []Op{at("north", 0, 60, wrote(1, 1)), at("west", 61, 62, piped(1, saw(Session, 1))), at("west", 63, 64, piped(2, scan(1, false))), audit(1)}},
	{name: "a read misses what its connection's scan found", broken: SessionOrder, shown: 2,
		ops: []Op{at("north", 0, 60, wrote(1, 1)), at("west", 61, 62, piped(1, scan(1, true))), at("west", 63, 64, piped(2, saw(Session, 0))), audit(1)}},
	{name: "a scan misses a later write than its connection read",
		ops: []Op{at("north", 0, 60, wrote(1, 1)), at("north", 0, 60, wrote(2, 2)), at("west", 61, 62, piped(1, saw(Session, 1))), at("west", 63, 64, piped(2, scan(2, false))), audit(1, 2)}},
	{name: "a scan misses a write of its region", broken: RegionOrder, shown: 2,
		ops: []Op{at("west", 0, 60, wrote(1, 1)), at("west", 61, 62, scan(1, false)), audit(1)}},
	{name: "a scan finds a write that is undone", broken: FinalReads, shown: 2,
		ops: []Op{at("west", 0, 60, tried(1, Unknown)), at("west", 30, 31, scan(1, true)), audit()}},
	{name: "a connection's epochs go backward", broken: SessionOrder, shown: 2,
		ops: []Op{at("west", 0, 1, piped(1, home("east", "10"))), at("west", 5, 6, piped(2, home("west", "9"))), audit()}},
	{name: "another connection sees an older epoch",
		ops: []Op{at("west", 0, 1, piped(1, home("east", "10"))), at("north", 5, 6, home("west", "9")), audit()}},
	{name: "a read is too old", broken: Freshness, shown: 2,
		ops: []Op{at("west", 0, 60, wrote(1, 1)), at("east", 2061, 2062, saw(Bounded, 0)), audit(1)}},
	{name: "a read is just fresh enough",
		ops: []Op{at("west", 0, 60, wrote(1, 1)), at("west", 2060, 2500, saw(Bounded, 0)), audit(1)}},
	{name: "a cut-off region confirms", broken: Fencing, shown: 1, faults: westCut,
		ops: []Op{at("west", 1001, 1060, wrote(1, 1)), audit(1)}},
	{name: "a region takes a write long after it was cut off", broken: Fencing, shown: 2, faults: westCut,
		ops: []Op{at("west", 4000, 5700, tried(1, Unknown)), audit(1)}},
	{name: "a region takes writes as a cut begins and ends", faults: westCut,
		ops: []Op{at("west", 1900, 3600, tried(1, Unknown)), at("west", 8000, 8100, tried(2, Unknown)), audit(1, 2)}},
	{name: "a cut-off region repeats an older outcome", faults: westCut,
		ops: []Op{at("west", 0, 60, tried(1, Unknown)), at("west", 1001, 1060, wrote(1, 1)), audit(1)}},
	{name: "a write is accepted without a re-homing", broken: Fencing, shown: 2, faults: westCut,
		ops: []Op{at("east", 2000, 2070, wrote(1, 1)), at("east", 2080, 2081, home("west", "1")), audit(1)}},
	{name: "a write is accepted after a re-homing", faults: westCut,
		ops: []Op{at("east", 1900, 1901, home("west", "1")), at("east", 2000, 2070, wrote(1, 1)), at("east", 2080, 2081, home("east", "2")), audit(1)}},
	{name: "a retry runs twice", broken: ExactlyOnce, shown: 3,
		ops: []Op{at("west", 0, 60, tried(1, Unknown)), at("east", 70, 90, tried(1, Unknown)), audit(1, 1)}},
	{name: "a repeat forgets the first outcome", broken: ExactlyOnce, shown: 2,
		ops: []Op{at("west", 0, 60, guard(0, wrote(1, 1))), at("east", 70, 90, guard(0, tried(1, Aborted))), audit(1)}},
	{name: "a refused write takes effect", broken: CleanRefusal, shown: 2,
		ops: []Op{at("west", 0, 60, tried(1, Refused)), audit(1)}},
	{name: "an aborted write takes effect", broken: CleanRefusal, shown: 2,
		ops: []Op{at("west", 0, 60, guard(0, tried(1, Aborted))), audit(1)}},
	{name: "pipelined writes swap", broken: PipelineOrder, shown: 2,
		ops: []Op{at("west", 0, 60, piped(1, wrote(1, 2))), at("west", 0, 60, piped(2, wrote(2, 1))), audit(2, 1)}},
	{name: "a pipelined read sees the write behind it", broken: PipelineOrder, shown: 2,
		ops: []Op{at("west", 0, 60, piped(1, saw(Session, 1))), at("west", 0, 60, piped(2, wrote(1, 1))), audit(1)}},
	{name: "a pool misses its own write", broken: RegionOrder, shown: 2,
		ops: []Op{at("west", 0, 60, wrote(1, 1)), at("west", 61, 62, saw(Session, 0)), audit(1)}},
	{name: "a pool reads backward", broken: RegionOrder, shown: 2,
		ops: []Op{at("east", 0, 60, wrote(1, 1)), at("west", 61, 62, saw(Session, 1)), at("west", 63, 64, saw(Session, 0)), audit(1)}},
	{name: "a read sees a write that is undone", broken: FinalReads, shown: 2,
		ops: []Op{at("west", 0, 60, tried(1, Unknown)), at("west", 30, 31, saw(Bounded, 1)), audit()}},
	{name: "an entry comes from nowhere", broken: FinalReads, shown: 1, ops: []Op{audit(9)}},
	{name: "a healthy node is slow", broken: Answers, shown: 1,
		ops: []Op{at("west", 0, 1801, tried(1, Refused)), audit()}},
	{name: "a node is far away", ops: []Op{at("west", 0, 1980, far(tried(1, Refused))), audit()}},
	{name: "a far node is slow", broken: Answers, shown: 1,
		ops: []Op{at("west", 0, 1981, far(tried(1, Refused))), audit()}},
	{name: "a paused node is slow", faults: []Fault{{Down: []string{"west-1"}, Start: time.Second, End: 2 * time.Second}},
		ops: []Op{at("west", 0, 3000, tried(1, Unknown)), audit()}},
	{name: "a reply makes no sense", broken: Answers, shown: 1, ops: []Op{at("west", 0, 1, tried(1, Invalid)), audit()}},
	{name: "the audit is missing", broken: Audited, shown: 1, ops: []Op{at("west", 0, 60, wrote(1, 1))}},
}

func TestEachViolationIsCaughtByItsOwnChecker(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			violations := Check(&History{s.ops, s.faults}, s.options)
			if s.broken == "" {
				if len(violations) > 0 {
					t.Fatalf("a legal history was rejected: %v", violations)
				}
				return
			}
			if len(violations) != 1 || violations[0].Promise != s.broken || len(violations[0].Ops) != s.shown {
				t.Fatalf("want only %q, shown by %d operations; got %v", s.broken, s.shown, violations)
			}
		})
	}
}

// legalHistory runs operations on a true journal, 10 ms apart, and stretches each
// around its moment so that about a dozen overlap.
func legalHistory(seed uint64, length int) *History {
	random := rand.New(rand.NewPCG(seed, 0))
	var h History
	var journal []ID
	var last ID
	guarded := 0
	for i := range length {
		op, id := saw(Strong, last), ID(i+1)
		switch random.IntN(6) {
		case 0:
			op = wrote(id, len(journal)+1)
		case 1:
			op = guard(guarded, wrote(id, len(journal)+1))
			guarded++
		case 2:
			op = guard(guarded+1, tried(id, Aborted))
		}
		if op.confirmed() {
			journal, last = append(journal, id), id
			if random.IntN(10) == 0 {
				op.Outcome, op.Position = Unknown, 0
			}
		}
		h.Ops = append(h.Ops, at("west", 10*i-random.IntN(120), 10*i+random.IntN(120), op))
	}
	h.Ops = append(h.Ops, audit(journal...))
	return &h
}

func TestALongHistoryShrinksToItsCause(t *testing.T) {
	for seed := range uint64(5) {
		h := legalHistory(seed, 3000)
		if violations := Check(h, Options{}); len(violations) > 0 {
			t.Fatalf("seed %d: a legal history was rejected: %v", seed, violations[0])
		}
		h.Ops = append(h.Ops, at("east", 20_000, 20_001, saw(Strong, h.Ops[3000].Journal[600])))
		violations := Check(h, Options{})
		i := slices.IndexFunc(violations, func(v Violation) bool { return v.Promise == Linearizability })
		if i < 0 || len(violations[i].Ops) > 3 || !strings.Contains(violations[i].String(), "east (east-1)  strong read") {
			t.Fatalf("seed %d: want the stale read and its witness; got %v", seed, violations)
		}
	}
}

func encoded(t testing.TB, h *History) []byte {
	var file bytes.Buffer
	if err := h.Encode(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestFilesMergeAndTruncationIsNoticed(t *testing.T) {
	whole := legalHistory(1, 100)
	whole.Faults = westCut
	first, second := encoded(t, &History{whole.Ops[:40], whole.Faults}), encoded(t, &History{Ops: whole.Ops[40:]})
	var merged History
	for _, file := range [][]byte{first, second} {
		if err := merged.Merge(bytes.NewReader(file)); err != nil {
			t.Fatal(err)
		}
	}
	if !reflect.DeepEqual(&merged, whole) {
		t.Error("the merged history differs from the original")
	}
	withoutLastLine := first[:bytes.LastIndexByte(first[:len(first)-1], '\n')]
	if err := new(History).Merge(bytes.NewReader(withoutLastLine)); err == nil {
		t.Error("a truncated file was accepted")
	}
}

func FuzzMergeAndCheck(f *testing.F) {
	for _, s := range scenarios {
		f.Add(encoded(f, &History{s.ops, s.faults}))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		var h History
		if h.Merge(bytes.NewReader(file)) != nil {
			return
		}
		for _, v := range Check(&h, Options{}) {
			if !strings.Contains(v.String(), v.Reason) {
				t.Errorf("the report lacks its reason: %v", v)
			}
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	h := legalHistory(1, 3000)
	for b.Loop() {
		Check(h, Options{})
	}
	b.ReportMetric(float64(b.N*len(h.Ops))/b.Elapsed().Seconds(), "ops/s")
}
