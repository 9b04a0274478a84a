package clients

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// padding lengthens the names of the busy user's lists. Smaller writes would pass the flood.
var padding = strings.Repeat("-", 4<<10)

// One user floods a region's narrow links, so that many of that user's writes are refused
// and few of another's. Each client appends rising numbers to a list of both users.
func TestRefusalsRepeatAndReorderNothing(t *testing.T) {
	t.Parallel()
	report := reportLast(t)
	cluster := devtest.Start(t, dev.Options{})
	manifest := cluster.Manifest()
	region := manifest.Regions[0]
	addr := manifest.NodesIn(region)[0].Addr
	busy, calm := tagsInOneSlot(region, region) // some clients pipeline only within a slot
	busy += padding

	var trials []*trial
	for name, connect := range senders(t) {
		for _, cluster := range []bool{false, true} {
			trials = append(trials, &trial{
				name: name + "-" + modeName(cluster), send: connect(t, addr, cluster), busy: busy, calm: calm,
				outcomes: make(ledger), seen: make(map[string]int),
			})
		}
	}
	for _, other := range manifest.Regions[1:] {
		must(t, cluster.Fault("cap", region, other, "1MB"))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var flooding, running sync.WaitGroup
	var untried atomic.Int32 // clients that still need the whole flood
	untried.Store(int32(len(trials)))
	for _, node := range manifest.NodesIn(region) { // each keeps its own excess at its sockets
		flooder := connectGoRedis(t, node.Addr, false)
		flooding.Go(func() { flood(ctx, flooder, busy+"feed", func() bool { return untried.Load() == 0 }) })
	}
	for _, trial := range trials {
		running.Go(func() {
			if err := trial.run(ctx, sync.OnceFunc(func() { untried.Add(-1) })); err != nil {
				report(fmt.Errorf("%s: %w, having seen %v", trial.name, err, trial.seen))
			}
		})
	}
	running.Wait()
	cancel()
	flooding.Wait()
	must(t, cluster.Fault("heal"))

	witness := connectGoRedis(t, addr, false)
	for _, trial := range trials {
		t.Logf("%s saw %v", trial.name, trial.seen)
		for _, tag := range []string{busy, calm} {
			if err := trial.outcomes.audit(t.Context(), witness, tag+trial.name); err != nil {
				report(fmt.Errorf("%s: %w", trial.name, err))
			}
		}
	}
}

// reportLast returns a function that fails the test, and prints why after the logs of any cluster that is started later.
func reportLast(t *testing.T) func(error) {
	var mu sync.Mutex
	var causes []error
	t.Cleanup(func() {
		for _, cause := range causes {
			t.Log(strings.ReplaceAll(cause.Error(), padding, "…"))
		}
	})
	return func(cause error) {
		mu.Lock()
		defer mu.Unlock()
		causes = append(causes, cause)
		t.Fail()
	}
}

// flood writes 2 MB a second, without waiting for replies. Its sizes vary, or the room
// for writes would come at a beat, and a client could fall in step with that.
// Once it ebbs it writes a third of that, and three of it are still too much for the links.
func flood(ctx context.Context, client redis.UniversalClient, key string, ebbs func() bool) {
	var writes sync.WaitGroup
	defer writes.Wait()
	random := rand.New(rand.NewPCG(1, 1))
	for tick := time.Tick(40 * time.Millisecond); ctx.Err() == nil; <-tick {
		if ebbs() && random.IntN(3) > 0 {
			continue
		}
		value := strings.Repeat("x", 10_000+random.IntN(140_000))
		writes.Go(func() { client.Set(ctx, key, value, 0) })
	}
}

// A trial is one client's part in the test.
type trial struct {
	name       string
	send       sender
	busy, calm string // tags

	last     int
	outcomes ledger
	seen     map[string]int // events, by kind
}

// An entry is a number that was to be appended to a list.
type entry struct {
	list   string
	number int
}

// A ledger has what a client was told of each entry that it sent.
type ledger map[entry]string

// More outcomes: the codes of errors, and that of a transaction that must not run
// whatever the client was told.
const (
	refused = "TRYAGAIN"
	unknown = "UNKNOWN"
	spoiled = "spoiled"
)

// run sends batches until each kind of event has happened often enough to mean something. They come
// by chance, some only once in ten batches, so it goes on for as long as one that it lacks keeps coming.
// It lets the flood ebb after some rounds, if a transaction has committed through it, lest the last few be a matter of luck.
func (tr *trial) run(ctx context.Context, letEbb func()) error {
	const enough, patience, floodedRounds, mostRounds = 5, 5 * time.Minute, 50, 250 // of about 4 s each
	defer letEbb()
	lacking := func() (n int) {
		for _, event := range []string{"mixed pipeline", "sound ok", "spoiled conflict", "spoiled TRYAGAIN"} {
			n += max(0, enough-tr.seen[event])
		}
		return n
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := time.AfterFunc(patience, cancel)
	defer giveUp.Stop()
	for before := lacking(); before > 0; before = lacking() {
		if tr.seen["round"]++; tr.seen["round"] > mostRounds {
			return fmt.Errorf("%d rounds were not enough", mostRounds)
		} else if tr.seen["round"] > floodedRounds && tr.seen["sound ok"] > 0 {
			letEbb()
		}
		for _, step := range []func(context.Context) error{tr.pipeline, tr.transactions} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		} else if lacking() < before {
			giveUp.Reset(patience)
		}
	}
	return nil
}

func (tr *trial) next(tag string) (entry, []string) {
	tr.last++
	e := entry{tag + tr.name, tr.last}
	tr.outcomes[e] = unknown // until it is answered
	return e, []string{"RPUSH", e.list, strconv.Itoa(e.number)}
}

func (tr *trial) pipeline(ctx context.Context) error {
	var b batch
	var entries []entry
	for _, tag := range []string{tr.busy, tr.calm, tr.busy, tr.calm} {
		e, command := tr.next(tag)
		entries, b.Commands = append(entries, e), append(b.Commands, command)
	}
	outcomes, err := tr.exchange(ctx, b)
	if err != nil {
		return err
	}
	for i, e := range entries {
		tr.outcomes[e] = outcomes[i]
	}
	if slices.Contains(outcomes, refused) && slices.Contains(outcomes, succeeded) {
		tr.seen["mixed pipeline"]++
	}
	return nil
}

func (tr *trial) transactions(ctx context.Context) error {
	for _, kind := range []string{spoiled, "sound"} {
		e, command := tr.next(tr.busy)
		if kind == spoiled {
			tr.outcomes[e] = spoiled
		}
		outcomes, err := tr.exchange(ctx, batch{Watch: strings.Replace(e.list, padding, "guard:", 1), Spoil: kind == spoiled, Commands: [][]string{command}})
		if err != nil {
			return err
		}
		tr.seen[kind+" "+outcomes[0]]++
		if kind != spoiled {
			tr.outcomes[e] = outcomes[0]
		}
	}
	return nil
}

// exchange sends a batch, and cuts the errors among its outcomes down to their codes.
func (tr *trial) exchange(ctx context.Context, b batch) ([]string, error) {
	outcomes, err := tr.send(ctx, b)
	for i, outcome := range outcomes {
		known := []string{succeeded, conflict, unsent, refused, unknown}
		at := slices.IndexFunc(known, func(prefix string) bool { return strings.HasPrefix(outcome, prefix) })
		if at < 0 {
			return nil, fmt.Errorf("%v gave %q", b, outcome)
		}
		outcomes[i] = known[at]
	}
	return outcomes, err
}

// audit compares a list with what the client was told.
func (l ledger) audit(ctx context.Context, witness redis.UniversalClient, list string) error {
	var numbers []int
	if err := witness.LRange(ctx, list, 0, -1).ScanSlice(&numbers); err != nil {
		return err
	}
	return l.compare(list, numbers)
}

func (l ledger) compare(list string, numbers []int) error {
	faults, missing := make(map[string][]int), maps.Clone(l)
	note := func(fault string, n int) { faults[fault] = append(faults[fault], n) }
	for i, n := range numbers {
		switch outcome, first := missing[entry{list, n}]; {
		case !first:
			note("ran twice", n)
		case outcome == spoiled:
			note("ran unguarded", n)
		case !isSuccess(outcome) && outcome != unknown:
			note("ran after "+outcome, n)
		case i > 0 && n < numbers[i-1] && (outcome != twoMasters || numbers[i-1] != n+1):
			note("ran out of order", n)
		}
		delete(missing, entry{list, n})
	}
	for e, outcome := range missing {
		if e.list == list && isSuccess(outcome) {
			note("lost", e.number)
		}
	}
	if len(faults) > 0 {
		return fmt.Errorf("%v among the %d entries of %s", faults, len(numbers), list)
	}
	return nil
}

func TestAnAuditExcusesOnlyAPairThatWentToTwoMasters(t *testing.T) {
	told := ledger{}
	for i, outcome := range []string{succeeded, succeeded, twoMasters, succeeded, succeeded} {
		told[entry{"list", i + 1}] = outcome
	}
	for text, sound := range map[string]bool{
		"12345": true, "12435": true,
		"21345": false, "13245": false, "14235": false, "14325": false, "12354": false, "12453": false, "12543": false,
		"1245": false, "124335": false, "124345": false,
	} {
		var numbers []int
		for _, digit := range text {
			numbers = append(numbers, int(digit-'0'))
		}
		if err := told.compare("list", numbers); (err == nil) != sound {
			t.Errorf("%v gives %v", numbers, err)
		}
	}
}

// tagsInOneSlot returns two hash tags, which start out in the given regions.
func tagsInOneSlot(firstHome, secondHome string) (first, second string) {
	name := firstHome + "/first"
	for i := 0; ; i++ {
		if other := fmt.Sprint(secondHome, "/", i); partition.Slot([]byte(other)) == partition.Slot([]byte(name)) {
			return "{" + name + "}", "{" + other + "}"
		}
	}
}
