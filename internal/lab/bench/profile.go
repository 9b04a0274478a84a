package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/google/pprof/profile"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

// profileGrace is how long a node may take to finish and send a profile.
const profileGrace = 20 * time.Second

// profile saves the measurement's profiles: the generator's own, and those of
// all nodes merged. A node that fails meanwhile is left out.
func (r *run) profile(ctx context.Context) error {
	if err := r.sleepUntil(ctx, 0); err != nil {
		return err
	}
	var own bytes.Buffer
	if err := pprof.StartCPUProfile(&own); err != nil {
		return err
	}
	var fetching sync.WaitGroup
	for name, page := range map[string]string{"cpu.pprof": "profile", "allocs.pprof": "allocs"} {
		fetching.Go(func() {
			if err := saveProfile(ctx, r.profiled, page, r.timeline.end(), filepath.Join(r.ProfileDir, name)); err != nil {
				r.say("%s is incomplete: %v", name, err)
			}
		})
	}
	err := r.sleepUntil(ctx, r.timeline.end())
	pprof.StopCPUProfile()
	fetching.Wait()
	return errors.Join(err, os.WriteFile(filepath.Join(r.ProfileDir, "generator.pprof"), own.Bytes(), 0o644))
}

func saveProfile(ctx context.Context, nodes []dev.ManifestNode, page string, length time.Duration, path string) error {
	ctx, cancel := context.WithTimeout(ctx, length+profileGrace)
	defer cancel()
	profiles, errs := make([]*profile.Profile, len(nodes)), make([]error, len(nodes))
	var fetching sync.WaitGroup
	for i, node := range nodes {
		fetching.Go(func() {
			var data []byte
			if data, errs[i] = node.Get(ctx, fmt.Sprintf("/debug/pprof/%s?seconds=%d", page, max(1, length/time.Second))); errs[i] == nil {
				profiles[i], errs[i] = profile.ParseData(data)
			}
		})
	}
	fetching.Wait()
	merged, err := profile.Merge(slices.DeleteFunc(profiles, func(p *profile.Profile) bool { return p == nil }))
	if err == nil {
		merged.DurationNanos = length.Nanoseconds() // the nodes ran side by side
		var out bytes.Buffer
		err = errors.Join(merged.Write(&out), os.WriteFile(path, out.Bytes(), 0o644))
	}
	return errors.Join(append(errs, err)...)
}
