package forward

// A read behind a write is logged, to keep its place. But the lane goes to every replica, so a large reply is left out
// of the receipt, and comes only in the response.

const replyLost = "the read's large reply did not come from the partition's home"

// ranApart takes such a receipt.
func (f *Forwarder) ranApart(r *Request) {
	switch {
	case r.known:
		f.conclude(r)
	case r.prev == nil && !r.followed: // so it can be read again, from the local copy
		f.recall(r)
	case f.leader == nil: // which is sent no responses
		f.fail(r, replyLost)
	default:
		r.ran = true
	}
}
