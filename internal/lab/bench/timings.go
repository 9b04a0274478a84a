package bench

import (
	"context"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// timedServers are Servers that say where their time goes.
type timedServers interface {
	// Timings returns their histograms since any fixed moment.
	Timings(ctx context.Context) results.Timings
}

func timingsOf(ctx context.Context, servers Servers) results.Timings {
	if timed, ok := servers.(timedServers); ok {
		return timed.Timings(ctx)
	}
	return nil
}

func (c *cluster) Timings(ctx context.Context) results.Timings {
	pages := make([]string, len(c.manifest.Nodes))
	var asking sync.WaitGroup
	for i, node := range c.manifest.Nodes {
		asking.Go(func() { pages[i] = metricsPage(ctx, node) })
	}
	asking.Wait()
	timings := results.Timings{}
	for i, node := range c.manifest.Nodes {
		if histograms := parseHistograms(pages[i]); len(histograms) > 0 {
			timings[node.Name] = results.NodeTimings{Region: node.Region, Histograms: histograms}
		}
	}
	return timings
}

var histogramLine = regexp.MustCompile(`^homestead_(\w+)_seconds_(bucket|sum|count)(?:\{(?:stage="(\w+)",?)?(?:le="(.+)")?\})? (\S+)`)

// parseHistograms names each by its stage, if it has one.
func parseHistograms(page string) map[string]results.Durations {
	histograms := map[string]results.Durations{}
	for line := range strings.Lines(page) {
		match := histogramLine.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		name := match[1]
		if match[3] != "" {
			name = match[3]
		}
		d := histograms[name]
		bound, _ := strconv.ParseFloat(match[4], 64) // only a bucket has one
		switch value, _ := strconv.ParseFloat(match[5], 64); {
		case match[2] == "sum":
			d.Seconds = value
		case match[2] == "count":
			d.Count = value
		case !math.IsInf(bound, 1):
			d.Buckets = append(d.Buckets, results.Bucket{Seconds: bound, Count: value})
		}
		histograms[name] = d
	}
	return histograms
}
