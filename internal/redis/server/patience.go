package server

// A busy node proposes writes only on a beat. Nothing that a connection sends behind a write under way can be answered
// before that write is. So its input is left in the socket until just before the next beat, or until its calls have ended.

// announce is the socket's handler.
func (c *conn) announce() {
	switch {
	case c.patient.Load():
		c.task.WakeLate()
	case c.pipelined.Load() > 0:
		c.task.Wake()
	default:
		c.task.Offer()
	}
}

// awaitsRound reports whether its next input can wait so. A write that had to be passed on would miss its leader's beat.
func (c *conn) awaitsRound() bool {
	last := c.output.Last()
	return last != nil && c.routing != nil && !last.shape.readOnly && c.output.Waiting() == 0 && c.server.routes.Leads(last.shape.slot)
}

func (c *conn) setPatient(patient bool) {
	if c.patient.Load() != patient {
		c.patient.Store(patient)
	}
}
