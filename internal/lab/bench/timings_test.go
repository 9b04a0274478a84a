package bench

import (
	"reflect"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

func TestHistogramsAreNamedByStageOrMetric(t *testing.T) {
	got := parseHistograms(`# HELP homestead_log_sync_seconds Time.
homestead_log_sync_seconds_bucket{le="0.00025"} 1
homestead_log_sync_seconds_bucket{le="+Inf"} 2
homestead_log_sync_seconds_sum 3.5
homestead_log_sync_seconds_count 2
homestead_lane_lag_seconds{lane="a"} 0.1
homestead_write_stage_seconds_bucket{stage="abroad",le="0.001"} 1e+06
homestead_write_stage_seconds_sum{stage="abroad"} 7
homestead_write_stage_seconds_count{stage="abroad"} 1e+06
`)
	want := map[string]results.Durations{
		"log_sync": {Count: 2, Seconds: 3.5, Buckets: []results.Bucket{{Seconds: 0.00025, Count: 1}}},
		"abroad":   {Count: 1e6, Seconds: 7, Buckets: []results.Bucket{{Seconds: 0.001, Count: 1e6}}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}
