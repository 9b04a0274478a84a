package clock

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// jurorsPerRegion is as many as a cell has members.
	jurorsPerRegion = 3
	// quorum clocks, in two regions or more, must bear a date out. No write is confirmed with fewer
	// than two nodes in each of two regions, so one wrong clock holds nothing up.
	quorum = 3
	// maxVagueness is the widest that an estimate may be, and bear a date out. Half a minute of silence makes one wider.
	maxVagueness = 2 * maxSpread
)

// A jury checks the date of the nearest clocks, which may well be wrong together, as they
// share a time service. It is a coarse check, as most of its clocks are far away.
type jury struct {
	home   topology.Region
	jurors []juror // the narrowest first
}

type juror struct {
	witness
	region topology.Region
}

func (j *jury) hear(heard juror) {
	if i := slices.IndexFunc(j.jurors, func(o juror) bool { return o.node == heard.node }); i < 0 {
		j.jurors = append(j.jurors, heard)
	} else if heard.supersedes(j.jurors[i].asOf(heard.at)) {
		j.jurors[i] = heard
	}
	slices.SortStableFunc(j.jurors, func(a, b juror) int { return cmp.Compare(a.asOf(heard.at).spread(), b.asOf(heard.at).spread()) })
	var seats [topology.MaxRegions]int
	j.jurors = slices.DeleteFunc(j.jurors, func(o juror) bool {
		seats[o.region]++
		return seats[o.region] > jurorsPerRegion
	})
}

// near reports whether two clocks may be within maxSpread of each other.
func (e estimate) near(other estimate) bool {
	return e.overlaps(estimate{least: other.least - maxSpread, most: other.most + maxSpread})
}

// firstAbroad returns the index of the narrowest juror of another region, or -1 if none can bear anything out by now.
func (j *jury) firstAbroad(now time.Duration) int {
	return slices.IndexFunc(j.jurors, func(o juror) bool { return o.region != j.home && o.asOf(now).spread() <= maxVagueness })
}

// support counts the clocks that bear an estimate out, if they make a quorum.
func (j *jury) support(e, own estimate) (clocks int) {
	abroad := j.firstAbroad(own.at)
	if abroad < 0 || e.spread() > maxSpread {
		return 0
	}
	var regions topology.RegionSet
	if own.near(e) {
		clocks, regions = 1, regions.With(j.home)
	}
	// A clock that has long been silent would bear anything out.
	vaguest := min(maxVagueness, j.jurors[abroad].asOf(own.at).spread()+maxSpread)
	for _, o := range j.jurors {
		if said := o.asOf(own.at); said.spread() <= vaguest && said.near(e) {
			clocks, regions = clocks+1, regions.With(o.region)
		}
	}
	if clocks < quorum || regions.Len() < 2 {
		return 0
	}
	return clocks
}

// review returns the date that the nearest clocks have agreed on, if it has the most support. Otherwise
// it returns the narrowest clock that has, or nil if there is none, or a tie.
func (j *jury) review(agreed *estimate, own estimate) *estimate {
	if agreed == nil || agreed.spread() > maxSpread {
		return agreed
	}
	var best estimate
	most, tied := 0, false
	weigh := func(e estimate) {
		if n := j.support(e, own); n > most {
			best, most, tied = e, n, false
		} else if n == most && !e.near(best) {
			tied = true
		}
	}
	weigh(*agreed)
	weigh(own)
	for _, o := range j.jurors {
		weigh(o.asOf(own.at))
	}
	switch {
	case most == 0 || tied:
		return nil
	case agreed.near(best):
		return agreed
	}
	return new(best)
}
