package results

import "testing"

func TestStagesCoverTheMeasurementAlone(t *testing.T) {
	passes := func(region string, quick, slow, seconds float64) NodeTimings {
		d := Durations{quick + slow, seconds, []Bucket{{0.001, quick}, {0.003, quick + slow}, {0.01, quick + slow}}}
		return NodeTimings{region, map[string]Durations{ReactorPass: d}}
	}
	before := Timings{"a-1": passes("a", 50, 50, 1), "b-1": passes("b", 900, 0, 9)}
	after := Timings{"a-1": passes("a", 148, 52, 1.5), "b-1": passes("b", 100, 0, 0.1)} // b-1 has restarted
	stages := after.Since(before).stages([]string{"a", "b", "unseen"}, 2)
	if len(stages) != 3 || stages[0].ReactorBusy != 0.15 || stages[0].BusiestReactor != 0.25 {
		t.Fatalf("got %+v", stages)
	}
	if got, want := stages[1].Spreads[ReactorPass], (Spread{Count: 100, Mean: 5, P99: 2, Longest: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
