package bench

import (
	"testing"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

func TestARegionHasTheSameRetryBudgetWithAGeneratorOfItsOwn(t *testing.T) {
	shared := worker{run: &run{Options: &Options{Workload: workload.Reference()}}, rate: 400_000}
	own := worker{run: &run{Options: &Options{Workload: workload.Reference()}}, rate: 100_000}
	own.Part.Region = own.Workload.Regions[0]
	if got, want := own.fullRetryBudget(), shared.fullRetryBudget(); got != want {
		t.Errorf("the budget is %v, and %v if one generator plays all regions", got, want)
	}
}
