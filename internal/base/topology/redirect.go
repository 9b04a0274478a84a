package topology

// A Redirect is a request that got MOVED, whose client may have sent more for its slot without awaiting it.
type Redirect struct {
	ID   uint64
	Slot Slot
	// Digest is of its words, by which the new primary knows it.
	Digest uint64
	State  RedirectState
	// Holding says that its connection to the old primary is waiting for it, and so is whatever else was sent on that.
	Holding bool
}

// A RedirectState says how far a redirected request has come.
type RedirectState uint8

// The states.
const (
	// Away means that its client has yet to send it again.
	Away RedirectState = iota
	// Arrived means that the new primary is running it.
	Arrived
	// Passed means that it was too late, and others have run before it. It must be refused.
	Passed
	// Answered means that it has run or has been refused.
	Answered
)

// Drained is what nodes report once the requests that they had got for other nodes' slots have ended.
type Drained struct {
	// Redirects are those that are not yet Answered.
	Redirects []Redirect
	// Redirecting says that there were any lately, whose clients may still be fetching a slot map.
	Redirecting bool
}
