package sequencer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestWritesThatWaitTogetherBringOnlySoMuchOfReplies(t *testing.T) {
	const size = 4 << 20
	r := newRig(t)
	r.write(fmt.Sprintf("SETRANGE here/u %d x", size-1))
	r.work()
	r.confirm()
	// answered sends writes together, and returns how many were answered before the rest were refused.
	answered := func(stream call.Stream, bulk bool, count int) (n int) {
		for range count {
			m := r.request(call.Write, "GETEX here/u PERSIST")
			m.Request.Stream, m.Request.Bulk = stream, bulk
			r.run(m)
		}
		for r.results = nil; r.s.Advance() || len(r.background) > 0; r.confirm() {
			if len(r.background) > 0 {
				r.background[0]()
				r.background = r.background[1:]
			}
		}
		r.results = slices.DeleteFunc(r.results, func(result string) bool { return len(result) > size })
		n = count - len(r.results)
		if r.parked() > 0 || slices.ContainsFunc(r.results, func(cause string) bool { return !strings.HasPrefix(cause, call.Overload) }) {
			t.Fatalf("%d were answered, and the rest got %.80q", n, r.results)
		}
		return n
	}
	for range 2 { // the second lot is not held to what the first has brought
		if n := answered(1, true, 20); n != bulkHaulBytes/size {
			t.Errorf("%d of a bulk load were answered", n)
		}
	}
	if n := answered(2, false, 70); n != haulBytes/size {
		t.Errorf("%d of a short pipeline were answered", n)
	}
}
