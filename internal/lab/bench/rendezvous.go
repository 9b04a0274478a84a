package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/bench/ledger"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// The parts of a run meet in the cluster that they measure, which is the one
// thing that all of them can reach. Each adds a field to the run's hash once it
// has loaded, with the earliest start that suits it, and all take the latest.

const (
	meetingInterval = 250 * time.Millisecond
	// meetingNotice is time enough for every part to see the last one arrive.
	meetingNotice = ledger.StalenessBound + 3*time.Second
	// A part waits for the others this long, and twice its own preload on top.
	meetingTimeout = 5 * time.Minute
	askTimeout     = 3 * time.Second
)

func (r *run) meetingKey() string { return "bench:{bench/" + r.Name + "}" }

// checkNameIsNew spares a part from preloading for a start that has passed.
func (r *run) checkNameIsNew(ctx context.Context) error {
	parts, _, err := r.arrivals(ctx)
	if slices.Contains(parts, r.part()) {
		return fmt.Errorf("this part has already run under the name %q; give each run a new one", r.Name)
	}
	return err
}

// meet returns the run's start, once all of its parts have loaded.
func (r *run) meet(ctx context.Context, preloadTime time.Duration) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, meetingTimeout+2*preloadTime)
	defer cancel()
	self, _ := json.Marshal(r.part()) // plain data
	for announced, seen := false, 0; ; {
		var err error
		if !announced { // the first attempt that lands counts, so no two parts see different ones
			_, err = r.ask(ctx, "HSETNX", r.meetingKey(), string(self), time.Now().Add(meetingNotice).Format(time.RFC3339Nano))
			announced = err == nil
		} else if parts, start, readErr := r.arrivals(ctx); readErr != nil {
			err = readErr
		} else if results.Cover(parts, r.Workload) {
			return start, nil
		} else if len(parts) != seen {
			seen = len(parts)
			r.say("waiting for the other parts; %d have loaded", seen)
		}
		if err != nil {
			r.say("waiting for the other parts: %v", err)
		}
		if err := r.sleepUntil(ctx, r.elapsed()+meetingInterval); err != nil {
			return time.Time{}, fmt.Errorf("only %d parts of %q have loaded: %w", seen, r.Name, err)
		}
	}
}

// arrivals returns the parts that have loaded, and the latest of their starts.
func (r *run) arrivals(ctx context.Context) (parts []results.Part, start time.Time, _ error) {
	hash, err := r.ask(ctx, "HGETALL", r.meetingKey())
	for err == nil && hash.Len >= 2 {
		var (
			part     results.Part
			proposed time.Time
		)
		if err = json.Unmarshal(hash.Next().Bytes, &part); err == nil {
			err = proposed.UnmarshalText(hash.Next().Bytes)
		}
		if parts = append(parts, part); proposed.After(start) {
			start = proposed
		}
	}
	return parts, start, err
}

// ask sends a command on the meeting's key to its server in the generator's own region.
func (r *run) ask(ctx context.Context, words ...string) (resp.Value, error) {
	addr := r.router.Addr(max(0, r.Workload.RegionIndex(r.Part.Region)), partition.Slot(partition.Of([]byte(r.meetingKey()))))
	return r.Target.Ask(ctx, addr, askTimeout, words...)
}
