package upkeep

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

// A largeVolume takes some time to write again, and has a user erased just after each purge begins.
type largeVolume struct {
	Volume
	pacer    *pace.Pacer
	work     time.Duration
	schedule Schedule
	debt     *Debt
	erased   []time.Time
	lasted   time.Duration // the first of those users' data
}

func calm() float64 { return 0 }

type soundBank struct{ Bank }

func (soundBank) Damage() error        { return nil }
func (soundBank) Note(err error) error { return err }
func (soundBank) Flaws() *Flaws        { return nil }
func (soundBank) Inventory() Inventory { return Inventory{} }

func (v *largeVolume) Schedule() *Schedule                  { return &v.schedule }
func (v *largeVolume) Debt() *Debt                          { return v.debt }
func (*largeVolume) Live() Bank                             { return soundBank{} }
func (*largeVolume) Saved() bool                            { return false }
func (*largeVolume) SaveDamage() error                      { return nil }
func (*largeVolume) Tables() (Tables, error)                { return Tables{}, nil }
func (*largeVolume) LargestOutcomeFile() int64              { return 0 }
func (*largeVolume) IndexOutcomes(context.Context) error    { return nil }
func (v *largeVolume) RedactOutcomes(context.Context) error { return v.debt.Incur() }

func (*largeVolume) PurgeSetAside(context.Context, func() int64) (bool, error) { return true, nil }

func (v *largeVolume) BeginPurge() (erasures uint64, _ []history.Extent) {
	erasures, _ = v.debt.Due()
	v.erased = append(v.erased, time.Now())
	return erasures, nil
}

func (v *largeVolume) Merge(context.Context, int64) error {
	const step = 50 * time.Millisecond
	for range v.work / step {
		v.pacer.Upkeep.Step(func() { time.Sleep(step) })
	}
	return nil
}

func (v *largeVolume) Purged(time.Duration) {
	if len(v.erased) == 2 {
		v.lasted = time.Since(v.erased[0])
	}
}

func TestALargeNodePurgesWithinADay(t *testing.T) {
	for shards, work := range map[int]time.Duration{1: 6 * time.Hour, 6: 14 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			k, fs := Keeper{Pace: pace.New(calm, calm), Now: time.Now}, vfs.NewMem()
			var volumes []Volume
			for i := range shards {
				v := &largeVolume{pacer: k.Pace, work: work / time.Duration(shards), debt: OpenDebt(fs, fmt.Sprint("/", i))}
				if err := v.debt.Incur(); err != nil {
					t.Fatal(err)
				}
				volumes = append(volumes, v)
			}
			for _, v := range volumes {
				for ; v.(*largeVolume).lasted == 0; time.Sleep(time.Minute) {
					if err := k.Tend(t.Context(), volumes, func() int64 { return math.MaxInt64 }); err != nil {
						t.Fatal(err)
					}
				}
				lasted := v.(*largeVolume).lasted.Round(time.Minute)
				if t.Logf("with %v of work in %d shards, erased data lasted %v", work, shards, lasted); lasted > 22*time.Hour { // and two for feeds
					t.Fail()
				}
			}
		})
	}
}
