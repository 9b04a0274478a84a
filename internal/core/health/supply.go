package health

import (
	"slices"

	"github.com/homestead-db/homestead/internal/core/balance"
)

const (
	// saturation is the share of the time from which a thread counts as never idle.
	saturation = 0.92
	// With more than roomTaken of the machine taken, it is more likely to be waiting for a processor.
	roomTaken = 0.65
	// lightDemand is in processors. Few calls wait for a process that wants less, so what it is denied counts for less.
	lightDemand = 0.3
)

// FewCalls in a second are no more than health checks and monitoring make.
const FewCalls = 500

// Supply describes the processor time of a process in the last second. The figures are shares, from 0 to 1.
type Supply struct {
	// Withheld is the part of what it asked for that went to other processes or machines.
	Withheld float64
	// Stalled is how much of the time a call would have found it standing still for over StallTime.
	Stalled float64
	// Taken is how much of the time its processors were not idle.
	Taken float64
	// Busiest is how much of the time its busiest reactor was at work.
	Busiest float64
	// Strained says that its turns are late one after another.
	Strained bool
	// Unattended says that it has had under FewCalls from clients, and that its machine has processors to spare.
	Unattended bool
	// Flights counts the leads that have ever left it because it was starved.
	Flights int64
}

// supplies follow the supply over the last few windows. Rented machines often lose a single second, which counts for nothing.
type supplies struct {
	withheld, felt, taken, bound series
	stalls                       stalls
	spells                       spells
	load                         balance.Processors
	// lastWithheld keeps the peak up for one more window, as another node's may end that much later.
	lastWithheld float64
}

type series [5]float64

// add returns the median, or more if the last two values both are.
func (s *series) add(value float64) float64 {
	copy(s[1:], s[:])
	s[0] = value
	sorted := *s
	slices.Sort(sorted[:])
	return max(sorted[len(s)/2], min(s[0], s[1]))
}

// note ends a window, given how many processors have been in use, how many there are, and whether the process was kept from running.
func (s *supplies) note(supply Supply, used float64, processors int, stopped bool) {
	wanted := used / max(1-supply.Withheld, 0.01)
	var bound float64
	if supply.Strained || supply.Busiest >= saturation && supply.Taken < roomTaken {
		bound = 1
	}
	withheld, felt := s.withheld.add(supply.Withheld), supply.Withheld*min(1, wanted/lightDemand)
	s.spells.note(stopped || balance.Percent(100*felt) >= balance.Starved, bound > 0, supply.Flights)
	s.load = balance.Processors{
		Usage:        balance.Percent(100 * used / float64(processors)),
		Withheld:     balance.Percent(100 * s.felt.add(felt)),
		PeakWithheld: balance.Percent(100 * max(withheld, s.lastWithheld, supply.Withheld)),
		Taken:        balance.Percent(100 * s.taken.add(supply.Taken)),
		Saturated:    s.bound.add(bound) > 0,
		Trouble:      s.spells.trouble(),
		Passing:      s.spells.passing(),
	}
	s.load.Stalled, s.load.PeakStalled = s.stalls.add(supply.Stalled)
	s.lastWithheld = withheld
}
