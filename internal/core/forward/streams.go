package forward

// streams links each connection's requests for one partition, in order.
//
// It is a hash table of the last of each, chained through the requests themselves. Most streams
// have one request, so a map would add and delete a key for nearly every write.
type streams struct {
	buckets []*Request
	count   int
}

// minBuckets is the size of an empty table.
const minBuckets = 256

func (s *streams) bucket(r *Request) **Request {
	return &s.buckets[r.streamHash>>32&uint64(len(s.buckets)-1)]
}

// place returns the link that leads to the last request of r's stream, or else ends its chain.
func (s *streams) place(r *Request) **Request {
	link := s.bucket(r)
	for last := *link; last != nil; last = *link {
		if last.streamHash == r.streamHash && last.Hash == r.Hash { // which implies the same Stream
			break
		}
		link = &last.chain
	}
	return link
}

func (r *Request) hashStream() {
	const golden = 0x9E3779B97F4A7C15
	r.streamHash = (r.Hash + uint64(r.Stream)*golden) * golden
}

func (s *streams) push(r *Request) {
	if s.count >= len(s.buckets)/8 { // as each request that a chain leads through is a wait for memory
		s.grow()
	}
	r.hashStream()
	link := s.place(r)
	if r.prev = *link; r.prev != nil {
		r.prev.next, r.chain = r, r.prev.chain
	} else {
		s.count++
	}
	*link = r
}

func (s *streams) remove(r *Request) {
	if r.prev != nil {
		r.prev.next = r.next
	}
	switch {
	case r.next != nil:
		r.next.prev = r.prev
	case r.prev != nil:
		*s.place(r), r.prev.chain = r.prev, r.chain
	default:
		*s.place(r) = r.chain
		s.count--
	}
}

func (s *streams) grow() {
	old := s.buckets
	s.buckets = make([]*Request, max(minBuckets, 2*len(old)))
	for _, r := range old {
		for r != nil {
			moved := r
			r, moved.chain = r.chain, nil
			*s.place(moved) = moved
		}
	}
}
