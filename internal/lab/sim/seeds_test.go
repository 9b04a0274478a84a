package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/nice"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

var (
	seedsFlag    = flag.String("seeds", "", "run the seeds `FIRST-LAST`, or one, instead of the fixed set")
	eventsFlag   = flag.Bool("events", false, "print faults, requests and the nodes' logs")
	messagesFlag = flag.Bool("messages", false, "print every message too")
	thousandFlag = flag.Bool("thousand", false, "simulate 1,000 nodes")
)

// fixedSeeds are what a plain go test runs, and shortSeeds what it does under -short.
const fixedSeeds, shortSeeds = 300, 24

// rareSeeds are run with them. They come to rebuiltInLoad, which only one seed in a hundred does.
var rareSeeds = []uint64{321, 448, 579, 706, 794, 7200131, 7200494, 7200806, 7200846, 7200877, 7200891}

// rareEvents must each happen in them, or the faults have lost their edge.
var rareEvents = []string{
	"abandoning a takeover after sealing",
	"adopting another region's log, to take the lane over",
	"fencing a batch from a lower epoch",
	"replacing entries that were never final",
	"holding a batch that came early",
	"reading entries back from the log",
	"loaded a copy of the data",
	rebuilt,
	replaced,
	"applying entries that are not known to be committed",
	"dropping the rebuild, for lack of room",
	"the rebuild has lost its source, and will start again",
	struckInSwitch,
	rebuiltInLoad,
	"re-forming the cell above a generation that it had forgotten",
	"recovering without word from every region",
	"going on, on an operator's word that the disks are not old",
	"discarding the cell's data, as its region was declared lost",
	"the disk lacks entries that the replica acknowledged, so it will fetch them again",
	"rejoining, as a member is in a later generation",
	"operator: declare a node lost",
	"a loss was called off",
	"a file went to the bucket",
	"replaced the damaged data with a sound copy",
	"a blow follows a destructive step",
	"refusing a vote for a log that lacks what the replica may have forgotten",
	"the replica has left its cell",
	"parking a call that overtook its handoff",
	"parking a call until its data is loaded",
	"running an expensive call in the background",
	"dropping a draft that was made before a handoff",
	"holding a call until its data is loaded",
	"repeating forwarded calls that seem lost",
	"refusing a write that arrived after its deadline",
	"holding up a lane's reads until they catch up with an answer",
	"giving up a header",
	"a deadline was checked",
	"fault: two regions are emptied",
	"fault: among quiescent replicas",
	"fault: stalls",
	"fault: orderly stop in a rush",
	"the format has risen",
	"a region was added",
	"a region was removed",
	"write aborted",
	"write unknown",
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(800)        // a world is a few megabytes, and short-lived
	debug.SetMemoryLimit(12 << 30) // but for a few, which would then take 40 GB
	nice.GiveWay()
	os.Exit(m.Run())
}

func flaggedTrace() Trace {
	if *eventsFlag || *messagesFlag {
		return Trace{To: os.Stdout, Messages: *messagesFlag}
	}
	return Trace{}
}

// flaggedSeeds returns the range that was asked for, or else the first few.
func flaggedSeeds(t *testing.T, few uint64) (first, last uint64) {
	first, last = 1, few
	if *seedsFlag != "" {
		if n, err := fmt.Sscanf(*seedsFlag, "%d-%d", &first, &last); n == 1 {
			last = first
		} else if err != nil {
			t.Fatalf("-seeds %s: %v", *seedsFlag, err)
		}
	}
	return first, last
}

func TestSeeds(t *testing.T) {
	first, last := flaggedSeeds(t, fixedSeeds)
	if testing.Short() {
		first, last = flaggedSeeds(t, shortSeeds)
	}
	whole := *seedsFlag == "" && !testing.Short()
	var mu sync.Mutex
	seeds := make(chan uint64)
	var workers sync.WaitGroup
	coverage, failed := Coverage{}, map[string][]uint64{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := range seeds {
				result := Run(seed, flaggedTrace())
				mu.Lock()
				if coverage.Add(result.Coverage); result.Err != nil {
					kind := kindOf(result.Err)
					if failed[kind] = append(failed[kind], seed); len(failed[kind]) == 1 {
						t.Errorf("seed %d: %v\nreplay: go test ./internal/lab/sim -run TestSeeds -seeds %d -v -events", seed, result.Err, seed)
					}
				}
				mu.Unlock()
			}
		})
	}
	for seed := first; seed <= last; seed++ {
		seeds <- seed
	}
	if whole {
		for _, seed := range rareSeeds {
			seeds <- seed
		}
	}
	close(seeds)
	workers.Wait()

	for _, kind := range slices.Sorted(maps.Keys(failed)) {
		seeds := slices.Sorted(slices.Values(failed[kind]))
		t.Errorf("%d seeds, such as %v: %s", len(seeds), seeds[:min(len(seeds), 8)], kind)
	}
	if whole {
		expected := slices.Clone(rareEvents)
		for _, kind := range faultKinds {
			expected = append(expected, "fault: "+kind.name)
		}
		for _, kind := range lastingFaults {
			expected = append(expected, "fault: lasting "+kind.name)
		}
		for _, relay := range relays {
			expected = append(expected, "fault: "+relay.name)
		}
		for _, trap := range traps {
			expected = append(expected, "fault: "+trap.name)
		}
		for _, event := range expected {
			if coverage[event] == 0 {
				t.Errorf("no seed came to %q", event)
			}
		}
	}
	if testing.Verbose() {
		for _, event := range slices.Sorted(maps.Keys(coverage)) {
			t.Logf("%9d  %s", coverage[event], event)
		}
	}
}

// kindOf returns the first line of a failure, without its numbers.
func kindOf(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return strings.Join(strings.FieldsFunc(line, func(r rune) bool { return '0' <= r && r <= '9' }), "N")
}

func TestRunsRepeatExactly(t *testing.T) {
	slow.SkipIfShort(t)
	for _, seed := range []uint64{1, 2, 3, 4, 5, 6, ordealEvery, attritionEvery, manyShardsEvery, realFilesEvery, 2 * realFilesEvery} {
		var trace strings.Builder
		plain, traced := Run(seed, Trace{}), Run(seed, Trace{To: &trace})
		if plain.Fingerprint != traced.Fingerprint || !maps.Equal(plain.Coverage, traced.Coverage) || trace.Len() == 0 {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
