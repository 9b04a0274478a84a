package clock

import (
	"fmt"
	"time"
)

// notableSkew is far more than any time service leaves.
const notableSkew = time.Second

// Status describes a process's clock to operators.
type Status struct {
	// Unknown says that the process cannot tell the date.
	Unknown bool `json:"unknown,omitempty"`
	// SkewMillis is how far its wall clock is ahead of the agreed date, at least.
	SkewMillis int64 `json:"skew_ms"`
	// Leaps counts the times that it was suspended, or its wall clock was set.
	Leaps uint64 `json:"leaps"`
}

// Status describes the clock.
func (c *Clock) Status() Status {
	_, own := c.measure()
	date, known := c.Date(own.at)
	// A region that hears no other has worse to report, and serves nothing that needs the date.
	cutOff := c.jury.firstAbroad(own.at) < 0 && len(c.witnesses) > 0 && c.witnesses[0].asOf(own.at).spread() <= maxSpread
	s := Status{Unknown: !known && !cutOff, Leaps: c.leaps}
	if known {
		ahead, behind := own.at+own.least-date.Latest, date.Earliest-own.at-own.most
		s.SkewMillis = (max(0, ahead) - max(0, behind)).Milliseconds()
	}
	return s
}

// Trouble says what is wrong with the clock, if anything.
func (s Status) Trouble() string {
	const skewed = "its clock is %v %s the other nodes', so it goes by theirs"
	switch skew := time.Duration(s.SkewMillis) * time.Millisecond; {
	case s.Unknown:
		return "it cannot tell the time, as too few of the clocks that it hears agree"
	case skew >= notableSkew:
		return fmt.Sprintf(skewed, skew.Round(time.Second), "ahead of")
	case skew <= -notableSkew:
		return fmt.Sprintf(skewed, -skew.Round(time.Second), "behind")
	}
	return ""
}
