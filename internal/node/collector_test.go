package node

import (
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
)

func TestGarbageIsBoundedAndWhatIsInUseIsNot(t *testing.T) {
	const child = "HOMESTEAD_TEST_COLLECTOR" // as the collector is the whole process's
	if os.Getenv(child) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), child+"=1", "GOMEMLIMIT=", "GOGC=")
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	const memory = 256 << 20
	awaitLimit := func(least, most int64) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			if limit := debug.SetMemoryLimit(-1); limit >= least && limit <= most {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("the limit is %d, and not from %d to %d", limit, least, most)
			}
		}
	}
	calls := budget.For(memory)
	watchHeap(memory, math.MaxInt64, true, calls, heap{})
	awaitLimit(memory, 2*memory)
	if room := calls.CallRoom(); room < memory || room > 2*memory {
		t.Errorf("an empty heap leaves calls %d bytes", room)
	}
	inUse := make([]byte, 2*memory)
	awaitLimit(2*memory+memory/4, 3*memory)
	if room := calls.CallRoom(); room != leastCallBytes {
		t.Errorf("a full heap leaves calls %d bytes", room)
	}
	runtime.KeepAlive(inUse)
	awaitLimit(memory, 2*memory)
}

// The runtime's limit covers more than the heap. It once left garbage a twentieth of what was in use.
func TestGarbageAlwaysHasAQuarterOfWhatIsInUse(t *testing.T) {
	h := heap{liveBytes: 400 << 20, overheadBytes: 80 << 20}
	if garbage := h.limit(464<<20) - h.liveBytes - h.overheadBytes; garbage < h.liveBytes/4 {
		t.Errorf("garbage may take %d MiB", garbage>>20)
	}
}

func TestCallsGetNoMemoryThatTheMachineLacks(t *testing.T) {
	h := heap{liveBytes: 700 << 20, overheadBytes: 60 << 20}
	if room := h.callRoom(464<<20, 768<<20); room != 8<<20 {
		t.Errorf("calls may take %d MiB", room>>20)
	}
}

func TestTablesEarnGarbageOnlyWhileCollectionsAreFrequent(t *testing.T) {
	for dueMiB, percent := range map[int64]int{0: 50, 100: 50, 200: 100, 5000: 200} {
		if h := (heap{liveBytes: 200 << 20, tableBytes: 600 << 20, dueBytes: dueMiB << 20}); h.percent() != percent {
			t.Errorf("with %d MiB due, garbage may come to %d%%, not %d", dueMiB, h.percent(), percent)
		}
	}
}
