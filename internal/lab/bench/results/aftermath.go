package results

import (
	"fmt"
	"math"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

// An Aftermath describes the seconds that followed one edge of a fault: those for which it lasted, or all after its end.
type Aftermath struct {
	Fault workload.Fault `json:"fault"`
	Ended bool           `json:"ended"`
	// RefusedUntilSeconds is how long after the edge the last second with a refusal ended.
	RefusedUntilSeconds float64 `json:"refused_until_s"`
	Refused             int64   `json:"refused"`
	// These are the highest p99s of any one second: of all, and of those that began after recover_s.
	ReadP99           Millis `json:"read_p99_ms"`
	RecoveredReadP99  Millis `json:"recovered_read_p99_ms"`
	RecoveredWriteP99 Millis `json:"recovered_write_p99_ms"`
}

func (r *Recording) recoverSeconds() float64 {
	if limit := r.Workload.Pass.RecoverSeconds; limit != nil {
		return *limit
	}
	return 0
}

func (r *Recording) aftermaths(series []Point) (all []Aftermath) {
	describe := func(a Aftermath, edge, until float64) {
		for i := int(edge); i < min(int(until), len(series)); i++ {
			second := series[i]
			if refused := second.Reads.Refused + second.Writes.Refused; refused > 0 {
				a.Refused, a.RefusedUntilSeconds = a.Refused+refused, float64(i+1)-edge
			}
			if a.ReadP99 = max(a.ReadP99, second.Reads.P99); float64(i) >= edge+r.recoverSeconds() {
				a.RecoveredReadP99, a.RecoveredWriteP99 = max(a.RecoveredReadP99, second.Reads.P99), max(a.RecoveredWriteP99, second.Writes.P99)
			}
		}
		all = append(all, a)
	}
	for _, f := range r.Workload.Faults {
		end := f.AtSeconds + f.ForSeconds
		describe(Aftermath{Fault: f}, f.AtSeconds, end)
		describe(Aftermath{Fault: f, Ended: true}, end, math.MaxInt32)
	}
	return all
}

func (a *Aftermath) edge() string {
	if a.Ended {
		return fmt.Sprintf("%s %s ended", a.Fault.Do, a.Fault.Target)
	}
	return fmt.Sprintf("%s %s began", a.Fault.Do, a.Fault.Target)
}

func (r *Recording) judgeAftermath(v *verdict, a Aftermath) {
	if a.Ended {
		v.p99("reads in the worst second after "+a.edge(), a.ReadP99, r.Workload.Pass.ReturnReadP99Millis)
	}
}
