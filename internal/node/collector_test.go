package node

import (
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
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
	boundGarbage(memory, math.MaxInt64)
	awaitLimit(memory, 2*memory)
	inUse := make([]byte, 2*memory)
	awaitLimit(2*memory+memory/4, 3*memory)
	runtime.KeepAlive(inUse)
	awaitLimit(memory, 2*memory)
}
