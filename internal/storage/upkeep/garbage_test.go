package upkeep

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

func TestACensusSoonAfterTheLastWaitsUntilItCanFindEnough(t *testing.T) {
	const entries, entryBytes = 1000, 1 << 10
	files := Inventory{Files: []history.Extent{{Number: 1, Bytes: entries * entryBytes, Entries: entries}}}
	for _, c := range []struct {
		dead, deletes int64
		since         time.Duration
		paused, due   bool
	}{
		{dead: 0, deletes: 200},
		{dead: 0, deletes: 330, due: true},
		{dead: 200, deletes: 110},
		{dead: 200, deletes: 140, due: true},
		{dead: 500, deletes: 200}, // as the file is collected
		{deletes: 100, paused: true, due: true},
		{deletes: 100, since: QuietTime, due: true},
		{deletes: 90, since: QuietTime},
	} {
		began := time.Unix(1000, 0)
		k := Keeper{Pace: pace.New(calm, calm), Now: func() time.Time { return began.Add(c.since) }}
		s, last := Schedule{censusAt: began.Add(time.Hour)}, newCensus(files)
		last.files[1].liveBytes = (entries - c.dead) * entryBytes
		s.choose(last, began, false)
		if files.Deletes = c.deletes; k.garbageDue(&s, files, c.paused) != c.due {
			t.Errorf("%+v is not so", c)
		}
	}
}
