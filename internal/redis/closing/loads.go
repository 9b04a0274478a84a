package closing

import (
	"time"

	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/redirect"
)

// redis-py's blocking cluster client sends a pipeline that meets a closed connection again one request at a time, which
// takes minutes for a long one. Loaders that outlast a round may also never all be held at once. So a stop runs a long
// pipeline, but puts off its last request. Both cluster clients send that again by itself, and their caller then
// waits with just one request, which is put off round after round until the connections are closed.

const (
	// loadBytes make a pipeline long.
	loadBytes = 4 << 10
	// puttingOffTime is less than the 16 rounds for which those clients repeat a request.
	puttingOffTime = 12 * RoundTime
)

func (s *Stop) mayPutOff(c Client, now time.Duration) bool {
	return c.Routed && s.Begun() && s.Together(c) && now-s.began < puttingOffTime && !s.closed.Load()
}

// hasPutOff reports whether a request equals one that was.
func (s *Stop) hasPutOff(c Client, args [][]byte, now time.Duration) (found bool) {
	if s.mayPutOff(c, now) {
		_, found = s.putOff.Load(redirect.Digest(args))
	}
	return found
}

// loads reports whether the connection's latest input was a long pipeline, which a stop has yet to put off.
func (p *Parting) loads(stop *Stop, c Client, now time.Duration) bool {
	return stop.mayPutOff(c, now) && c.BusyBytes >= loadBytes && c.Wrote && !p.repeats
}

// pollLoader is PollHolding for a held connection that loads. It lets that run its next pipeline, if one comes soon.
func (p *Parting) pollLoader(s Sight, now time.Duration) (_ Steps, ready bool) {
	if !s.Running {
		return 0, now-p.heldAt >= HaltTime
	}
	p.release()
	return Wake, false
}

// PutsOff reports whether a request is to get an error that has it sent again. Should its pipeline go on after all, so is
// the rest of that. It is told whether nothing is behind the request, and may ask whether nothing follows in a moment either.
func (p *Parting) PutsOff(stop *Stop, c Client, args [][]byte, alone bool, endsPipeline func() bool, now time.Duration) bool {
	spec := command.Lookup(args[0])
	if c.InTransaction || spec == nil || spec.Flags&(command.ReadOnly|command.Write) == 0 && spec.Name != "hs.do" {
		return false
	}
	// Its reply must be withheld, or the request that is sent again would pass for more of the pipeline.
	if !p.puttingOff && p.Stage == Withholding && (alone && stop.hasPutOff(c, args, now) || p.loads(stop, c, now) && endsPipeline()) {
		p.puttingOff = true
		stop.putOff.Store(redirect.Digest(args), struct{}{})
	}
	return p.puttingOff
}
