package pin

const (
	// Pins are tried on a machine of which up to roomy is taken, and given up once that is crowded.
	roomy, crowded = 0.6, 0.75
	// They are not worth trying for waits below leastWaits.
	leastWaits = 0.05
	// A trial lasts trialSpans. After each that fails, the next is twice as long in coming, up to longestRest.
	trialSpans, longestRest = 2, 64
	// Pins that have passed are tried again on other cores, if waits stay above both mostWaits and what they were without.
	// At twice that, one span is enough.
	mostWaits = 0.5
)

// A Judge says whether to hold pins. They do harm where the kernel does find idle cores, and other programs
// use the pinned ones. So they are kept only if the process's threads then wait less than before.
type Judge struct {
	holding     bool
	without     float64 // the waits in the span before the pins
	with        [trialSpans]float64
	spans       int // since the pins were taken
	rest, until int // spans without pins: after the last failure, and still to come
}

// Note ends a span, of about a second. It is told whether any reactor was busy, the share of the
// machine that was taken, and how long threads waited for processors in each second that they ran.
func (j *Judge) Note(busy bool, taken, waits float64) (hold bool) {
	if !j.holding {
		j.until = max(j.until-1, 0)
		j.holding, j.without, j.spans = busy && taken <= roomy && waits >= leastWaits && j.until == 0, waits, 0
		return j.holding
	}
	j.with[j.spans%trialSpans] = waits
	j.spans++
	switch best, most := min(j.with[0], j.with[1]), max(j.without, mostWaits); {
	case !busy:
		j.holding = false
	case taken > crowded, waits > 2*most, j.spans == trialSpans && best > j.without, j.spans > trialSpans && best > most:
		j.holding, j.rest = false, min(max(2*j.rest, 1), longestRest)
		j.until = j.rest
	case j.spans >= longestRest:
		j.rest = 0
	}
	return j.holding
}
