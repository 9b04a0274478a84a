package script

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	lua "github.com/mmcdole/lunar"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// Each of these runs a costly step thousands of times, and tries to have every check jumped over.
func TestNoPathAvoidsTheChecks(t *testing.T) {
	const repeats = 200
	for _, step := range []string{"c=a<b", "c=a..b", "c=a+0", "c=_G[a and '_G']", "for i=a,0 do end", "c={...}"} {
		for _, decoy := range []string{
			"if no then c=%s end", "if a then else c=%s end", "if a then elseif %s then end", "c=no and %s", "c=a or (%s)",
			"c={no and %s,1}", "while no do c=%s end", "c=function() return %s end", "repeat break until %s",
			"repeat if a then break end c=%s until a", "if no and %s then end",
		} {
			for operators := 1; operators <= costPerCheck; operators = 2*operators + 1 {
				skipped := fmt.Sprintf(decoy, "1"+strings.Repeat("+1", operators))
				source := "local a,b,no,c='1','2' " + strings.Repeat(step+" "+skipped+" ", repeats/operators+2*costPerCheck)
				if steps, checks := repeats/operators+2*costPerCheck, countChecks(source); checks < steps/costPerCheck-1 {
					t.Fatalf("%d checks in %d of %s %s", checks, steps, step, skipped)
				}
			}
		}
	}
}

// countChecks runs a source without the sandbox.
func countChecks(source string) int {
	state := must(lua.New(lua.Options{Libraries: lua.LibrarySet{lua.BaseLibrary}}))
	driver := must(state.LoadString("driver", `local n = 0
		local function second(_, operand) n = n + 1 return operand end
		local chunk = ...
		chunk(second, setmetatable({}, {__concat = second, __pow = second, __call = function(_, bound) return bound end}))()
		return n`))
	n, _ := must(state.CallOne(driver.Value(), must(state.LoadString("test", metered(source, false))).Value())).AsNumber()
	return int(n)
}

func TestALoopsConditionCountsTowardItsChecks(t *testing.T) {
	if n := countChecks("local i = 0 while (i" + strings.Repeat("+0", 20) + ") < 100 do i = i + 1 end"); n < 50 {
		t.Errorf("%d checks", n)
	}
}

// A heapHost notes the most live memory that it has seen, at each command.
type heapHost struct {
	echoHost
	most uint64
}

func liveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (h *heapHost) Call([][]byte, bool) ([]byte, bool) {
	h.most = max(h.most, liveBytes())
	return []byte(":1\r\n"), true
}

func TestAPartOfAStringKeepsNoMoreAlive(t *testing.T) {
	for _, part := range []string{"struct.unpack('c99', s)", "struct.unpack('s', s)", "select(2, cmsgpack.unpack_one(s))", "s:sub(1, 99)", "s:match('^%Z*')"} {
		h, before := new(heapHost), liveBytes()
		source := `local t, long = {}, ('x'):rep(2^20) for i = 1, 40 do local s = '\217\99' .. ('y'):rep(99) .. '\0' .. long t[i] = ` + part + ` end redis.call('x') return #t`
		if err := must(Compiled.Load([]byte(source))).Run(Call{Host: h}, func(*Reply) {}); err != nil && !errors.Is(err, ErrTime) {
			t.Error(part, err)
		} else if h.most > before+20<<20 {
			t.Errorf("%s kept %d MiB", part, (h.most-before)>>20)
		}
	}
}

func TestOneScriptAtATimeHasALargeHeap(t *testing.T) {
	attempt := func(source string) error {
		return must(Compiled.Load([]byte(source))).Run(Call{Host: echoHost{}, Patience: time.Millisecond}, func(*Reply) {})
	}
	const large = "return #('x'):rep(5 * 2^20)"
	largeHeap <- struct{}{}
	if small, large := attempt("return #('x'):rep(2^20)"), attempt(large); small != nil || !errors.Is(large, ErrBusy) {
		t.Errorf("got %v and %v", small, large)
	}
	<-largeHeap
	expect(t, large, ":5242880")
}

func TestFewScriptsAtATimeRunLong(t *testing.T) {
	for range cap(longTime) {
		longTime.take(0)
		defer longTime.leave()
	}
	for _, name := range []string{"while", "pattern"} {
		err := ErrTime // which only a pause of the whole process gives
		for tries := 0; tries < 10 && errors.Is(err, ErrTime); tries++ {
			err = must(Compiled.Load([]byte(runaways[name]))).Run(Call{Host: echoHost{}, Patience: time.Millisecond}, func(*Reply) {})
		}
		if !errors.Is(err, ErrBusy) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACallThatWasTurnedAwayWaitsWithoutRunning(t *testing.T) {
	s, runs := must(Compiled.Load([]byte("return 1"))), 0
	attempt := func(partition string, result error) error {
		return s.unlessBusy(Call{Partition: []byte(partition)}, func() error { runs++; return result })
	}
	largeHeap.take(0)
	got := []error{attempt("a", ErrBusy), attempt("a", nil), attempt("b", nil)}
	largeHeap.leave()
	if got = append(got, attempt("a", nil)); !slices.Equal(got, []error{ErrBusy, ErrBusy, nil, nil}) || runs != 3 {
		t.Errorf("got %v in %d runs", got, runs)
	}
}

func TestCacheCountsCompiledCode(t *testing.T) {
	var c Cache
	before := liveBytes()
	for i := range 40 {
		must(c.Load([]byte(fmt.Sprint("local a=", i, strings.Repeat(" a=function()end", 4000)))))
	}
	if after := liveBytes(); after > before+5*generationBytes {
		t.Errorf("it holds %d MiB", (after-before)>>20)
	}
	runtime.KeepAlive(&c)
}

func TestTheLargeHeapRestsAfterARunaway(t *testing.T) {
	began := time.Now()
	err := must(compile(runaways["rep"])).Run(Call{Host: echoHost{}, Partition: []byte("p")}, func(*Reply) {})
	largeHeap.take(0)
	defer largeHeap.leave()
	if took := time.Since(began); errors.Is(err, ErrMemory) && took < restTime || err == nil {
		t.Errorf("it was free after %v, and %v", took, err)
	}
}

func TestAScriptThatKeepsRunningAwayGetsNoQuota(t *testing.T) {
	s, call, q := must(compile("return 1")), Call{Partition: []byte("p")}, make(quota, 9)
	var got []bool
	for range 2 {
		_ = s.unlessBusy(call, func() error { return ErrTime })
		got = append(got, s.take(q, call))
	}
	s.overruns.last.Load()[0].at = time.Now().Add(-runawayRest)
	if got = append(got, s.take(q, call)); !slices.Equal(got, []bool{true, false, true}) {
		t.Errorf("after one runaway, two, and a rest: %v", got)
	}
}

func TestOnePartitionsRunawaysRestNoOtherPartition(t *testing.T) {
	s, q := must(compile("return 1")), make(quota, 9)
	var got []bool
	for _, name := range []string{"p", "p", "p", "q"} {
		_ = s.unlessBusy(Call{Partition: []byte(name)}, func() error { return ErrTime })
		got = append(got, s.take(q, Call{Partition: []byte("other")}))
	}
	if !slices.Equal(got, []bool{true, true, true, false}) {
		t.Errorf("after three runaways in one partition, and one in a second: %v", got)
	}
}

func TestTwoUsersOverrunsRestNobodyElseIfTheScriptCanFinish(t *testing.T) {
	s, q := must(compile("return 1")), make(quota, 9)
	check(s.Run(Call{Time: time.Hour}, func(*Reply) {}))
	for _, name := range []string{"p", "q"} {
		_ = s.unlessBusy(Call{Partition: []byte(name)}, func() error { return ErrTime })
	}
	for name, want := range map[string]bool{"p": false, "q": false, "other": true} {
		if s.take(q, Call{Partition: []byte(name)}) != want {
			t.Errorf("that %s gets a turn is not %v", name, want)
		}
	}
}

// Each call would take minutes if nothing stopped it.
func TestNoLibraryCallOutrunsTheLimit(t *testing.T) {
	const many = "local s, t = ('0'):rep(2^23), {} for i = 1, 7900 do t[i] = s end "
	for _, source := range []string{
		many + "math.max(unpack(t))", many + "math.min(unpack(t))", many + "bit.bor(unpack(t))", many + "string.char(unpack(t))",
		many + "struct.pack(('i'):rep(#t), unpack(t))", many + "table.sort(t, math.ldexp)", many + "table.foreachi(t, function(_, s) math.abs(s) end)",
		"for i = 1, 30 do loadstring('local a return a' .. (' or a'):rep(50000)) end",
	} {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_, _ = run(t, source, false)
		}()
		select {
		case <-ended:
		case <-time.After(30 * MaxTime):
			t.Fatalf("%s is still running", source)
		}
	}
}

// Otherwise a crowded host would fail a test before its script had run.
func init() { shippedCompileTime, compileTime = compileTime, time.Hour }

var shippedCompileTime time.Duration

func compile(source string) (*Script, error) { return compileBy(source, time.Now().Add(compileTime)) }

func TestTheCompilerObeysTheLimit(t *testing.T) {
	if shippedCompileTime != MaxTime {
		t.Errorf("the compiler may take %v", shippedCompileTime)
	}
	defer func(usual time.Duration) { compileTime = usual }(compileTime)
	compileTime = 50 * time.Millisecond
	slow := []byte("local a return a" + strings.Repeat(" or a", 52_000)) // which takes seconds
	_, alone := Compiled.Load(slow)
	compiling.take(0)
	defer compiling.leave()
	if _, behind := Compiled.Load(slow); !errors.Is(alone, ErrTime) || !errors.Is(behind, ErrBusy) {
		t.Errorf("got %v, and behind another %v", alone, behind)
	}
}

func TestAJoinNeverTakesMoreThanTheBudgetWasCharged(t *testing.T) {
	for _, join := range []string{"s .. s .. s", "'' .. s .. t.s .. s .. t['s']", "loadstring('return ... .. ... .. ...')(s)"} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := run(t, "local s = ('x'):rep(30 * 2^20) local t = {s = s} return #("+join+")", false)
		runtime.ReadMemStats(&after)
		if bytes := after.TotalAlloc - before.TotalAlloc; err == nil || bytes > PeakBytes {
			t.Errorf("%s took %d MiB, and ended with %v", join, bytes>>20, err)
		}
	}
	sound := "local s = ('x'):rep(5 * 2^20) return #s .. '/' .. #(s .. 1 .. s) .. tostring(s == s .. '')"
	if got, err := runAs(sound, Call{Host: echoHost{}, Time: time.Hour}); err != nil || !strings.Contains(got, "5242880/10485761true") {
		t.Errorf("a join within the budget gave %q and %v", got, err)
	}
}

func TestARunawayRestsWhateverItsText(t *testing.T) {
	call := Call{Partition: []byte("varied")}
	for _, source := range []string{"return 1", "return 2"} {
		_ = must(compile(source)).unlessBusy(call, func() error { return ErrTime })
	}
	knownbug.Expect(t, "runaway-scripts", func(t testing.TB) {
		if must(compile("return 3")).take(make(quota, 1), call) {
			t.Error("the third gets its turn at once")
		}
	})
}

// A descheduledHost stands for a machine that gives the script no processor for a while.
type descheduledHost struct{ echoHost }

func (descheduledHost) Call([][]byte, bool) ([]byte, bool) {
	time.Sleep(MaxTime / 2)
	return []byte(":1\r\n"), true
}

func TestWaitingForAProcessorTakesNoneOfAScriptsTime(t *testing.T) {
	s := must(compile("for i = 1, 3 do redis.call('ping') end"))
	var err error
	synctest.Test(t, func(*testing.T) { _, err = newMachine(smallHeapBytes).run(s, Call{Host: descheduledHost{}}) })
	knownbug.Expect(t, "bullmq-never-finishes-a-job", func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}
