package redirect

// Skipped is the part of a connection's input that drains have neither awaited nor reported, in bytes from its start.
type Skipped struct {
	from, to uint64
	// Serial is that of the layout at the first of those drains.
	Serial uint64
}

// Add widens it by a range. The connection has finished with what comes before begun.
func (s *Skipped) Add(from, to, begun, serial uint64) {
	switch {
	case from >= to:
	case s.to <= begun:
		*s = Skipped{from, to, serial}
	default:
		s.from, s.to = min(s.from, from), max(s.to, to)
	}
}

// Has reports whether the request that starts at an offset was skipped.
func (s *Skipped) Has(offset uint64) bool { return s.from <= offset && offset < s.to }

// Reaches reports whether any request from an offset on was.
func (s *Skipped) Reaches(offset uint64) bool { return offset < s.to }
