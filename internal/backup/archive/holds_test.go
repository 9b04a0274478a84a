package archive

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/core/stream"
)

func TestAMomentThatIsBeingReadIsSparedForADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShard(t, nil)
		s.copy()
		m := must(s.archive.At(t.Context(), Latest, nil))
		expect := func(cutoff stream.Date, spared bool, when string) {
			t.Helper()
			if got := must(s.archive.Spare(t.Context(), cutoff, true)); (got == m.Date) != spared {
				t.Errorf("%s, the cutoff is %d after the moment", when, got-m.Date)
			}
		}
		m.Hold(t.Context(), io.Discard)()
		expect(m.Date+1, false, "after a reading")
		m.Hold(t.Context(), io.Discard)
		expect(m.Date+1, true, "during a reading")
		expect(m.Date+7*abandonedAfter, true, "a week after it was due")
		time.Sleep(time.Duration(abandonedAfter))
		expect(m.Date+1, false, "a day after the reader died")
	})
}
