package lane

import (
	"github.com/homestead-db/homestead/internal/topology"
	"github.com/homestead-db/homestead/internal/wire"
)

// Admits reports whether to heed a message from some generation of another
// region's cell.
//
// A cell's former members can form it a second time, and recover, while its real
// ones are silent. Those then have all that they ever had, and yet lack what the
// cell has since promised and acknowledged. So once a generation has recovered,
// an earlier one is only told to form again, which makes it recover too.
func (e *Envoy) Admits(from topology.Region, generation Generation, message wire.Value) bool {
	latest := e.state.recovered[from]
	switch m := message.(type) {
	case *Report: // cells in doubt must still help each other
		return true
	case *Inquiry:
		// A new leader cannot know whom its predecessor heard. If the inquirer has a
		// rival, that must have time to be heard, or else to stop serving reads.
		return latest == 0 || generation <= latest || e.env.Now()-e.started >= Staleness
	case *Beacon:
		if generation < latest {
			e.env.Send(from, &Report{Generation: latest})
		} else if generation > latest && m.Able { // this cell missed the recovery, or has forgotten it
			e.env.Propose(&Recovered{Region: from, Generation: generation})
		}
	}
	return generation >= latest
}
