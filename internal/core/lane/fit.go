package lane

import (
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// While a file with a new region is being rolled out, processes differ in how many they list. That region has no
// lane until all do, so what one process lacks or leaves out of another's lists is blank.

// fit returns a list by region with n elements. An empty one stays so.
func fit[T any](list []T, n int) []T {
	if len(list) == 0 || len(list) >= n {
		return list[:min(len(list), n)]
	}
	return append(slices.Clip(list), make([]T, n-len(list))...)
}

// Fit gives a state that has been decoded as many lanes as the process lists regions.
func (s *State) Fit(cluster *topology.Cluster) error {
	regions := len(cluster.Regions)
	if founded := len(cluster.Founded()); len(s.Logs) < founded {
		return fmt.Errorf("it was saved with %d regions, not %d", len(s.Logs), founded)
	}
	if slices.ContainsFunc(s.Logs[min(regions, len(s.Logs)):], func(l Log) bool { return l.Promised != 0 }) {
		return membership.ErrUnlisted
	}
	s.Logs, s.lineages, s.claim.Ends = fit(s.Logs, regions), fit(s.lineages, regions), fit(s.claim.Ends, regions)
	return nil
}
