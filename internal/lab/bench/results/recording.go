// Package results records a benchmark's measurements in a form that can be
// merged across generators, and turns them into a report and a verdict.
package results

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// Format is the version of a Recording's JSON.
const Format = 2

// MaxExamples bounds the wrong answers that are described, and the causes of
// failure that are told apart.
const MaxExamples = 20

// A Class is a kind of request with limits of its own.
type Class uint8

// The classes.
const (
	Read Class = iota
	HomeWrite
	AwayWrite
	FirstWrite
	Probe
	classes
)

// A Condition decides which limits apply to a request.
type Condition struct {
	Phase  int  `json:"phase"`
	Waived bool `json:"waived"` // only safety counts
	// Degraded has a bit for each fault in force that has write limits of its own.
	Degraded uint64 `json:"degraded"`
}

// A Group holds the waits of all requests made under one condition, by class
// and by the caller's region.
type Group struct {
	Condition
	Waits [classes][topology.MaxRegions]Histogram `json:"waits"`
}

// A Second holds the requests that were scheduled in one second.
type Second struct {
	Reads  Histogram `json:"reads"`
	Writes Histogram `json:"writes"`
	// Disturbed is set if the usual limits did not apply to some of them.
	Disturbed bool `json:"disturbed,omitempty"`
}

// A Recovery times the return to service after a fault began, and after it
// ended. A time is nil if that was not seen to happen.
type Recovery struct {
	workload.Fault
	WritableSeconds      *float64 `json:"writable_after_start_s"`
	WritableAgainSeconds *float64 `json:"writable_after_end_s"`
	ReadySeconds         *float64 `json:"ready_after_end_s"` // every node, so a wiped one has been rebuilt
	// CallersBackSeconds is set only if a balancer sent a region's callers back.
	CallersBackSeconds *float64 `json:"callers_back_after_end_s,omitempty"`
}

// A Part is one generator's share of a run: the Index-th of Count equal shares
// of the users, or of Region's users if that is set.
type Part struct {
	Index  int    `json:"index"` // from 0
	Count  int    `json:"count"`
	Region string `json:"region,omitempty"`
}

// Counts are the totals that a generator keeps besides its histograms.
type Counts struct {
	Retries    int64            `json:"retries"`
	Unknown    int64            `json:"unknown"` // attempts that ended in doubt
	Trips      int64            `json:"trips"`
	Audited    int64            `json:"audit_reads"`
	Unaudited  int64            `json:"audit_reads_refused"`
	Violations map[string]int64 `json:"violations,omitempty"`
	Examples   []string         `json:"violation_examples,omitempty"`
	// Causes counts failed attempts, including those that a retry made good.
	Causes map[string]int64 `json:"failed_attempts,omitempty"`
}

// Violate counts a wrong answer.
func (c *Counts) Violate(kind string) { tally(&c.Violations, kind, 1) }

// Fail counts a failed attempt.
func (c *Counts) Fail(cause string) { tally(&c.Causes, cause, 1) }

func tally(counts *map[string]int64, name string, n int64) {
	if *counts == nil {
		*counts = map[string]int64{}
	}
	if _, known := (*counts)[name]; !known && len(*counts) >= MaxExamples {
		name = "other"
	}
	(*counts)[name] += n
}

// Add adds other's counts.
func (c *Counts) Add(other Counts) {
	c.Retries += other.Retries
	c.Unknown += other.Unknown
	c.Trips += other.Trips
	c.Audited += other.Audited
	c.Unaudited += other.Unaudited
	for kind, n := range other.Violations {
		tally(&c.Violations, kind, n)
	}
	for cause, n := range other.Causes {
		tally(&c.Causes, cause, n)
	}
	c.Examples = append(c.Examples, other.Examples...)
	c.Examples = c.Examples[:min(len(c.Examples), MaxExamples)]
}

// A Recording is everything that one or more generators measured.
type Recording struct {
	Format   int                `json:"format"`
	Workload *workload.Workload `json:"workload"`
	Rate     float64            `json:"rate"` // of the whole run, at load 1
	Start    time.Time          `json:"start"`
	Parts    []Part             `json:"parts"`

	Groups    []*Group    `json:"groups"`
	Seconds   []*Second   `json:"seconds"`
	Completed []Completed `json:"completed"` // by phase
	Lateness  Histogram   `json:"lateness"`  // an operation that was never sent counts as refused
	Counts
	GeneratorCPUSeconds float64 `json:"generator_cpu_s"`
	// Stolen is the CPU time that a hypervisor took from the generator's host in each
	// second. Of several generators it is the most, as they may share a host.
	Stolen []float64 `json:"stolen_s,omitempty"`

	// One generator of a run watches the servers, and fills these in.
	Usage      []Usage      `json:"usage,omitempty"` // at the end of each second
	Totals     Totals       `json:"server_totals,omitempty"`
	Timings    Timings      `json:"server_timings,omitempty"`
	WriteWaits []WriteWaits `json:"write_waits,omitempty"`
	Recoveries []Recovery   `json:"recoveries,omitempty"`
}

func (r *Recording) group(condition Condition) *Group {
	for _, g := range r.Groups {
		if g.Condition == condition {
			return g
		}
	}
	r.Groups = append(r.Groups, &Group{Condition: condition})
	return r.Groups[len(r.Groups)-1]
}

func (r *Recording) second(index int) *Second {
	for len(r.Seconds) <= index {
		r.Seconds = append(r.Seconds, new(Second))
	}
	return r.Seconds[index]
}

// Save writes the recording to a file.
func (r *Recording) Save(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

// Parse reads what Save wrote.
func Parse(data []byte) (*Recording, error) {
	var r Recording
	if err := json.Unmarshal(data, &r); err != nil {
		return nil, err
	}
	if r.Format != Format {
		return nil, fmt.Errorf("not a recording in format %d", Format)
	}
	if r.Workload == nil || len(r.Parts) == 0 || slices.Contains(r.Groups, nil) || slices.Contains(r.Seconds, nil) {
		return nil, errors.New("the recording is incomplete")
	}
	return &r, r.Workload.Validate()
}

// MergeFiles reads the recordings of all parts of one run, and merges them.
func MergeFiles(paths []string) (*Recording, error) {
	var merged *Recording
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		part, err := Parse(data)
		if merged == nil {
			merged = part
		} else if err == nil {
			err = merged.Merge(part)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if merged == nil || !merged.Complete() {
		return nil, errors.New("the files do not cover every user exactly once: a part is missing")
	}
	return merged, nil
}

// Merge adds another generator's recording of the same run.
func (r *Recording) Merge(other *Recording) error {
	if !r.Start.Equal(other.Start) || r.Rate != other.Rate || !reflect.DeepEqual(r.Workload, other.Workload) {
		return errors.New("it is from another run: the start, rate or workload differs")
	}
	for _, part := range other.Parts {
		if slices.Contains(r.Parts, part) {
			return fmt.Errorf("part %d/%d %s is given twice", part.Index, part.Count, part.Region)
		}
	}
	r.Parts = append(r.Parts, other.Parts...)
	for _, from := range other.Groups {
		into := r.group(from.Condition)
		for class := range from.Waits {
			for region := range from.Waits[class] {
				into.Waits[class][region].Add(&from.Waits[class][region])
			}
		}
	}
	for i, from := range other.Seconds {
		into := r.second(i)
		into.Reads.Add(&from.Reads)
		into.Writes.Add(&from.Writes)
		into.Disturbed = into.Disturbed || from.Disturbed
		into.pack()
	}
	for i := range other.Completed {
		if i == len(r.Completed) {
			r.Completed = append(r.Completed, Completed{})
		}
		r.Completed[i].add(&other.Completed[i])
	}
	for i, stolen := range other.Stolen {
		if i == len(r.Stolen) {
			r.Stolen = append(r.Stolen, 0)
		}
		r.Stolen[i] = max(r.Stolen[i], stolen)
	}
	r.Lateness.Add(&other.Lateness)
	r.Add(other.Counts)
	r.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	if other.Usage != nil || other.Recoveries != nil {
		r.Usage, r.Totals, r.Timings, r.Recoveries = other.Usage, other.Totals, other.Timings, other.Recoveries
		r.WriteWaits = other.WriteWaits
	}
	return nil
}

func (s *Second) pack() {
	s.Reads.pack()
	s.Writes.pack()
}

// Complete reports whether the recording is of the whole run.
func (r *Recording) Complete() bool { return Cover(r.Parts, r.Workload) }

// Cover reports whether distinct parts cover every user exactly once.
func Cover(parts []Part, w *workload.Workload) bool {
	byRegion := map[string][]Part{}
	for _, part := range parts {
		byRegion[part.Region] = append(byRegion[part.Region], part)
	}
	for _, parts := range byRegion {
		if slices.ContainsFunc(parts, func(p Part) bool { return p.Count != len(parts) }) {
			return false
		}
	}
	if byRegion[""] != nil {
		return len(byRegion) == 1
	}
	for i, region := range w.Regions {
		if byRegion[region] == nil && w.RegionShare[i] > 0 {
			return false
		}
	}
	return true
}
