package top

import (
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/activity"
)

func TestReportsAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		report := func(name, region string, keys ...string) Report {
			samples := new(activity.Samples)
			for _, key := range keys {
				samples.Add(0, []byte(key), 0, false)
			}
			r := Measure(Process{Name: name, Region: region}, &topology.Cluster{Shards: 1}, samples, func() time.Duration { return time.Since(began) })
			r.Gateways = 1
			return r
		}
		west := report("west-1", "west", "a{\x1b[2J}", "b{\x1b[2J}", "idle")
		text := Summarize([]Report{west, west, {}, report("east-1", "east", "a{\x1b[2J}")}, 5).String()
		if !regexp.MustCompile(`(?s)^171 reads.*no report: 1.*left out: 1.*FROM\n"\\x1b\[2J" +128 +0 +0 +west, east\n\n`).MatchString(text) {
			t.Error(text)
		}
	})
}
