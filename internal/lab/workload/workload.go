// Package workload reads the JSON files that describe a map of regions, its
// users, their load, the faults to inject and the limits that a run must meet.
// docs/contributing/benchmarking.md explains every field.
package workload

import (
	"bytes"
	_ "embed" // the reference workload
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Workload is one workload file.
type Workload struct {
	Name string `json:"name"`
	Seed uint64 `json:"seed"`

	Regions      []string    `json:"regions"`
	RTTMillis    [][]float64 `json:"rtt_ms"`
	LossPercent  float64     `json:"loss_percent"`
	JitterMillis float64     `json:"jitter_ms"`
	Hardware

	Users       int       `json:"users"`
	RegionShare []float64 `json:"region_share"`
	Zipf        float64   `json:"zipf"`
	HotUsers    int       `json:"hot_users"`
	HotShare    float64   `json:"hot_share"`

	ReadsPerWrite float64  `json:"reads_per_write"`
	ReadMix       ReadMix  `json:"read_mix"`
	WriteMix      WriteMix `json:"write_mix"`
	CartItemBytes int      `json:"cart_item_bytes"`

	OrderBytes    int         `json:"order_bytes"`
	OrderFormat   OrderFormat `json:"order_format"`
	OrdersPerUser int         `json:"orders_per_user"`
	// OrdersPerHotUser, unless it is 0, makes big sellers of the hot users.
	OrdersPerHotUser int `json:"orders_per_hot_user,omitempty"`
	// HistoryShare is the share of order reads that go anywhere in a user's history.
	HistoryShare float64 `json:"history_share"`

	VisitOps     float64 `json:"visit_ops"`
	ThinkMillis  float64 `json:"think_ms"`
	Travel       Travel  `json:"travel"`
	NewUserShare float64 `json:"new_user_share"`

	Phases []Phase `json:"phases"`
	Faults []Fault `json:"faults"`
	// StallShares are the shares of the time for which the first nodes of each region stand still, all through a run.
	StallShares []float64 `json:"stall_shares,omitempty"`
	Pass        Pass      `json:"pass"`
}

// Hardware makes one host as slow as separate machines are.
type Hardware struct {
	LocalRTTMillis float64 `json:"local_rtt_ms,omitempty"` // between the nodes of a region
	// SyncMillis is added to every sync of a node's log, which also stalls for
	// StallMillis once a second.
	SyncMillis  float64 `json:"sync_ms,omitempty"`
	StallMillis float64 `json:"stall_ms,omitempty"`
}

// An OrderFormat says what orders are made of.
type OrderFormat string

// The formats of orders.
const (
	Noise OrderFormat = "noise" // which cannot be compressed
	JSON  OrderFormat = "json"
)

// ReadMix weighs the kinds of read.
type ReadMix struct {
	Cart    float64 `json:"cart"`
	Balance float64 `json:"balance"`
	Order   float64 `json:"order"`
	// OrderPage, unless it is 0, also gives each user an index of their orders.
	OrderPage float64 `json:"order_page,omitempty"`
}

// WriteMix weighs the kinds of write.
type WriteMix struct {
	CartSet    float64 `json:"cart_set"`
	CartRemove float64 `json:"cart_remove"`
	TopUp      float64 `json:"top_up"`
	Checkout   float64 `json:"checkout"`
	// OrderStatus, unless it is 0, has every order go from placed to paid to shipped.
	OrderStatus float64 `json:"order_status,omitempty"`
}

// Travel describes the visits that users make away from home.
type Travel struct {
	Share          float64 `json:"share"`
	VisitsPerTrip  int     `json:"visits_per_trip"`
	TwoRegionShare float64 `json:"two_region_share"`
}

// Phase is a stretch of the run at a steady load.
type Phase struct {
	Seconds   float64 `json:"seconds"`
	ReadLoad  float64 `json:"read_load"`
	WriteLoad float64 `json:"write_load"`
	// Flood marks a load that is meant to be too much, and waives the usual limits.
	Flood bool `json:"flood,omitempty"`
	// NewUserShare overrides the workload's, unless it is nil.
	NewUserShare *float64 `json:"new_user_share,omitempty"`
}

// UnmarshalJSON takes a load that is left out as 1. As 0 it would silently make
// the limits on that kind of request hold.
func (p *Phase) UnmarshalJSON(data []byte) error {
	type plain Phase
	*p = Phase{ReadLoad: 1, WriteLoad: 1}
	if err := strictDecoder(data).Decode((*plain)(p)); err != nil {
		return fmt.Errorf("in phases: %w", err)
	}
	return nil
}

// Pass holds the limits of a run. A nil field sets no limit.
type Pass struct {
	SafetyViolations     *int64     `json:"safety_violations,omitempty"`
	WriteP99Millis       *float64   `json:"write_p99_ms,omitempty"`
	WindowWriteP99Millis *float64   `json:"window_write_p99_ms,omitempty"`
	ReadP99Millis        *float64   `json:"read_p99_ms,omitempty"`
	HomeWriteP99Millis   []*float64 `json:"home_write_p99_ms,omitempty"`
	AwayWriteP99Millis   *float64   `json:"away_write_p99_ms,omitempty"`
	FirstWriteP99Millis  *float64   `json:"first_write_p99_ms,omitempty"`
	RefusedShare         *float64   `json:"refused_share,omitempty"`
	RecoverSeconds       *float64   `json:"recover_s,omitempty"`
	// FloodLoad is the least load that a flood must complete, and SettleSeconds how
	// soon after it the usual limits must hold again.
	FloodLoad     *float64 `json:"flood_load,omitempty"`
	SettleSeconds *float64 `json:"settle_s,omitempty"`
	// These limit the attempts that a flood admits.
	FloodReadP99Millis  *float64 `json:"flood_read_p99_ms,omitempty"`
	FloodWriteP99Millis *float64 `json:"flood_write_p99_ms,omitempty"`
	// ReturnReadP99Millis limits the reads of every second from the end of a fault. Nothing waives it.
	ReturnReadP99Millis *float64 `json:"return_read_p99_ms,omitempty"`
	// Incidents limits elections, takeovers and unknown outcomes together.
	Incidents *int64 `json:"incidents,omitempty"`
	// DegradedHomeWriteP99Millis gives, for a fault's target, each region's
	// limit while that fault lasts.
	DegradedHomeWriteP99Millis map[string][]*float64 `json:"degraded_home_write_p99_ms,omitempty"`
}

//go:embed reference.json
var reference []byte

// Reference returns a fresh copy of the reference workload.
func Reference() *Workload {
	w, err := Parse(reference)
	if err != nil {
		panic("workload: the built-in reference is invalid: " + err.Error())
	}
	return w
}

// Load reads and validates a workload file.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// Parse decodes and validates a workload. An unknown field is an error, so
// that a misspelt limit cannot go unchecked.
func Parse(data []byte) (*Workload, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, err
	}
	w := Workload{OrderFormat: Noise, OrdersPerUser: 1}
	decoder := strictDecoder(data)
	err = decoder.Decode(&w)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errors.New("the file ends before the workload's closing brace")
	} else if err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("text follows the workload's closing brace")
	}
	if err := w.Validate(); err != nil {
		return nil, err
	}
	return &w, nil
}

func strictDecoder(data []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder
}

// Seconds returns the length of all phases together.
func (w *Workload) Seconds() float64 {
	var total float64
	for _, p := range w.Phases {
		total += p.Seconds
	}
	return total
}

// SetSeconds stretches or shrinks the phases to the given total. Faults keep
// their place and length in proportion.
func (w *Workload) SetSeconds(seconds float64) {
	total := w.Seconds()
	for i := range w.Phases {
		w.Phases[i].Seconds = w.Phases[i].Seconds * seconds / total
	}
	for i := range w.Faults {
		w.Faults[i].AtSeconds = w.Faults[i].AtSeconds * seconds / total
		w.Faults[i].ForSeconds = w.Faults[i].ForSeconds * seconds / total
	}
}

// StayHome turns travel and new users off, along with the limits on them.
func (w *Workload) StayHome() {
	w.Travel, w.NewUserShare = Travel{}, 0
	w.Pass.AwayWriteP99Millis, w.Pass.FirstWriteP99Millis = nil, nil
	for i := range w.Phases {
		w.Phases[i].NewUserShare = nil
	}
}

// NewUserShareIn returns the share of a phase's visits that new users make.
func (w *Workload) NewUserShareIn(p Phase) float64 {
	if p.NewUserShare != nil {
		return *p.NewUserShare
	}
	return w.NewUserShare
}

// NearestRTTMillis returns the round trip from a region to the nearest other one,
// which is the least that a write at home can take.
func (w *Workload) NearestRTTMillis(region int) float64 {
	nearest := math.Inf(1)
	for other, rtt := range w.RTTMillis[region] {
		if other != region {
			nearest = min(nearest, rtt)
		}
	}
	return nearest
}

// RegionIndex returns a region's place in Regions, or -1.
func (w *Workload) RegionIndex(name string) int { return slices.Index(w.Regions, name) }
