package status

import (
	"strings"
	"testing"
)

func TestStatusWarnsOfWhatABucketGivesAway(t *testing.T) {
	roster := Roster{Shards: 1, Regions: []string{"west"}, Nodes: []Member{{Name: "west-0", Region: "west"}}}
	text := func(b Buckets) string {
		return Summarize(roster, []Answer{{Status: Node{Ready: true, Buckets: b}}}).Text()
	}
	if quiet := text(Buckets{}); strings.Contains(quiet, "bucket") {
		t.Error(quiet)
	}
	for _, c := range []struct {
		Buckets
		cause, remedy string
	}{
		{Buckets{Failing: true}, "west-0: requests fail in history_bucket", "the file homestead-bucket"},
		{Buckets{Versioned: []string{"backup.to"}}, "west-0: erased users stay in the bucket, as versioning is on for backup.to", "Suspend versioning"},
		{Buckets{MaybeVersioned: []string{"history_bucket"}}, "whether versioning is on for history_bucket", "s3:GetBucketVersioning"},
		{Buckets{ClearObjects: 3}, "west-0: an earlier release's objects are not yet encrypted", "Let west-0 encrypt"},
	} {
		if got := text(c.Buckets); !strings.Contains(got, c.cause) || !strings.Contains(got, c.remedy) {
			t.Errorf("for %+v it says:\n%s", c.Buckets, got)
		}
	}
}
