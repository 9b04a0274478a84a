// Package driver carries the benchmark's requests to a store and its replies
// back. A Protocol speaks one store's language; the rest of the package
// supplies the connections, pipelining and routing that every store gets alike.
package driver

import (
	"net"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

var origin = time.Now()

// Now reads the monotonic clock that all of the benchmark's times refer to.
func Now() time.Duration { return time.Since(origin) }

// Kind is an operation of the shop.
type Kind uint8

// The kinds of request.
const (
	ReadCart    Kind = iota
	ReadBalance      // a missing balance reads as 0
	ReadOrder
	ReadPage   // returns the names of the latest PageOrders orders, newest first
	ReadOrders // returns the orders with the given Names
	SetItem
	RemoveItem
	TopUp     // adds TopUpAmount, and returns the balance
	Checkout  // if the balance covers Price: debits it, stores the order, empties the cart, and returns the balance
	SetStatus // replaces an order
	Load      // replaces the cart with Items and the balance with TopUpAmount, and stores the order
	LoadOrder // stores the order, and does nothing else
	ListOrder // adds the order to the index, and does nothing else
	Barrier   // waits until the connection's earlier writes are durable; see Batched
	Locate    // returns the name of the user's home region
	Move      // makes the region named in Payload the user's home
)

// IsWrite reports whether the kind is anything but a read of a user's data.
func (k Kind) IsWrite() bool { return k >= SetItem }

// IsPayment reports whether the kind moves money, and so must not run twice.
func (k Kind) IsPayment() bool { return k == TopUp || k == Checkout }

// These amounts make a balance spell out how many top-ups and how many
// checkouts it reflects.
const (
	TopUpAmount = 1 << 32
	Price       = 1
)

// PageOrders is how many orders a page shows.
const PageOrders = 20

// Level is how fresh a read must be.
type Level uint8

// The read levels.
const (
	Default Level = iota
	Bounded
	Strong
)

// A Request is one operation on one user's data.
type Request struct {
	// Owner is the sender's, to recognise the request when it comes back.
	Owner   any
	Kind    Kind
	Level   Level
	Field   uint8 // the cart item to set or remove
	Session bool  // whether to send Token and ask for the next one
	// Indexed has a Checkout add its order to the index, under its Number, and a Load
	// make that the index's last.
	Indexed bool
	Slot    topology.Slot
	Number  uint32
	Once    []byte // if not empty, the id that makes a write exactly-once
	Tag     []byte // names the user
	Order   []byte // names the order to read or store
	Token   []byte
	Payload []byte // the item or order to store
	Names   [][]byte
	Items   [][]byte // the cart to load, by field
}

// Reset makes a new request of one that has ended. It keeps the Owner, and the memory of all but the Tag.
func (r *Request) Reset(kind Kind) {
	r.Kind, r.Level, r.Field, r.Slot, r.Indexed, r.Number, r.Session = kind, Default, 0, 0, false, 0, false
	r.Tag, r.Order, r.Payload = nil, r.Order[:0], r.Payload[:0]
	r.Names, r.Items, r.Once, r.Token = r.Names[:0], r.Items[:0], r.Once[:0], r.Token[:0]
}

// Status says how one attempt at a request ended.
type Status uint8

// The ways in which an attempt ends.
const (
	Answered   Status = iota
	Aborted           // a checkout's guard failed
	Refused           // certainly not applied
	Unknown           // perhaps applied, now or later
	Unexpected        // a reply that the request can never rightly get
)

// A Reply ends one attempt. It aliases a connection's buffer.
type Reply struct {
	Status  Status
	Cause   string // unless answered or aborted
	Token   []byte
	Balance int64
	Order   []byte // nil if there is none
	Items   []Item
	Values  [][]byte // names of orders, or orders
	Region  []byte
}

func (r *Reply) reset() {
	items, values := r.Items[:0], r.Values[:0]
	*r = Reply{}
	r.Items, r.Values = items, values
}

// An Item is one entry of a cart.
type Item struct {
	Field   int
	Payload []byte
}

// A Lane is a kind of traffic with connections of its own. Replies come back
// in order, so a request must never share a pipeline with slower ones.
type Lane uint8

// The lanes.
const (
	Reads         Lane = iota
	Writes             // at the user's home
	Probes             // reads that may find a region stale
	DetourReads        // retries, callers whose own region is out, and tokens from another region
	DetourWrites       // likewise
	Unpredictable      // travellers and new users: any one may wait for a far region
	Bulk               // the preload and the audit
	lanes
)

// Sharing is how a lane's requests share its connections.
type Sharing uint8

// The ways to share connections.
const (
	// Pipelined requests follow one another on the same connection.
	Pipelined Sharing = iota
	// Exclusive requests each have a connection to themselves.
	Exclusive
	// Batched requests that are flushed together get a connection to themselves,
	// and end only when a Barrier sent after them does.
	Batched
)

// A Protocol is what the benchmark needs to know about a store. It is used
// from many goroutines at once.
type Protocol interface {
	// Greet readies a new connection, and fails unless the server answers.
	Greet(conn net.Conn) error
	// Pool says how a worker's requests in one lane share connections to a
	// server, and how many connections they may have.
	Pool(lane Lane) (sharing Sharing, size int)
	AppendRequest(buffer []byte, request *Request) []byte
	// AppendFlush appends whatever makes the server answer the Pipelined requests
	// so far. ParseReply must skip any acknowledgement of it.
	AppendFlush(buffer []byte) []byte
	// ParseReply takes the reply to request from the start of buffer, and returns
	// its size, or zero if it is incomplete. An error ends the connection.
	ParseReply(buffer []byte, request *Request, reply *Reply) (size int, err error)
}
