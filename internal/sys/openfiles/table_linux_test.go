package openfiles

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestTheTableOfDescriptorsGrowsAheadOfNeed(t *testing.T) {
	GrowTable()
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	size, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	if want := min(int(Current()), tableFiles); err != nil || size < want {
		t.Errorf("it has room for %d, want %d: %v", size, want, err)
	}
}
