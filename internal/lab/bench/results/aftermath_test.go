package results

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

func TestEachEdgeOfAFaultIsSummedUpByItsWorstSecond(t *testing.T) {
	recording := record(workload.Pass{RecoverSeconds: new(3.0), ReturnReadP99Millis: new(20.0)}, func(s *Sample) {
		s.Condition.Waived = true
		switch second := s.Scheduled / time.Second; {
		case second == 3 && s.Class == HomeWrite:
			s.Wait = Refused
		case second == 6, second == 10:
			s.Wait = 5 * second * time.Millisecond
		}
	})
	recording.Workload.Faults[0].AtSeconds, recording.Workload.Faults[0].ForSeconds = 2, 8
	recording.Recoveries = []Recovery{{WritableSeconds: new(1.25), WritableAgainSeconds: new(0.5)}}
	report := recording.Report()
	for _, want := range []string{
		"summary  wipe_region eu-north began: writable in 1.25 s; 40 refused, none after 2 s; p99 ms of the worst second: reads 30.0, and once recovered 30.0, writes 30.0\n",
		"summary  wipe_region eu-north ended: writable in 0.50 s; 0 refused, none after 0 s; p99 ms of the worst second: reads 50.0, and once recovered 1.0, writes 1.0\n",
	} {
		if !strings.Contains(report.Text(), want) {
			t.Errorf("want %q in %s", want, report.Text())
		}
	}
	if len(report.Failures) != 1 || !strings.Contains(report.Failures[0], "worst second after wipe_region eu-north ended") {
		t.Errorf("got %q", report.Failures)
	}
}
