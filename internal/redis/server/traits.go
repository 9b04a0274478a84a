package server

import (
	"fmt"
	"slices"
	"strings"
)

// traits say what a client's library does behind its caller's back. The wire shows none of that, so they go by the
// name that it gives. No trait is the safe assumption: such a client may give a whole pipeline as little as two
// seconds, and may send all of it again if that runs out or its connection ends.
type traits uint32

const (
	// waits for a pipeline of any length, so long as replies keep coming.
	waits traits = 1 << iota
	// bearsDelay in its sending too, so its input may be left in the socket.
	bearsDelay
	// sendsInTurns sends one pipeline at a time, and so never live traffic.
	sendsInTurns
	// resendsOnlyUnanswered matches replies to requests one by one, so its connection may end between any two.
	resendsOnlyUnanswered
	// opensLikeIoredis gave no name, and opened as iovalkey and older releases of ioredis do. Any application may.
	opensLikeIoredis
	// readsBeforeWriting has taken all its replies before it can meet a reset.
	readsBeforeWriting
	// losesRepliesAtReset discards the replies that it has yet to read, however long ago they came.
	losesRepliesAtReset
	// closesTogether may close all its connections when one fails, and then go on with a transaction without its WATCH.
	closesTogether
	// resendsRefusedReads does so after any error that starts with TRYAGAIN, once the rest of its pipeline has run.
	resendsRefusedReads
	// heedsCachingRefusal caches no reply if CLIENT CACHING has failed.
	heedsCachingRefusal
	// prefixesSomeKeys has an option that prefixes the keys of only those commands that it knows.
	prefixesSomeKeys
	// routesKnownCommands by their keys, and sends any other to any master.
	routesKnownCommands
	// pinsTransactions to one connection, whatever becomes of its slot map.
	pinsTransactions
	// sendsUnawaited lets one caller send a request before the last has its reply, and so by another route.
	sendsUnawaited
	// resendsInPlace sends any redirected request again before its caller's next, even from amid a pipeline. After losing
	// its only master it keeps its requests in order too, provided that it knows some other node.
	resendsInPlace
	// dropsUnlistedNodes fails the requests that are under way on a node which its new slot map leaves out.
	dropsUnlistedNodes
	// forgetsSeeds asks only the nodes in its slot map for the next one.
	forgetsSeeds

	patient = waits | bearsDelay
)

// libraries has the traits of each, by the start of its name. Those of Jedis, Lettuce, StackExchange.Redis and
// valkey-glide have not been tested.
var libraries = map[string]traits{
	"go-redis":   readsBeforeWriting | heedsCachingRefusal | pinsTransactions,
	"redis-py":   waits | sendsInTurns | readsBeforeWriting | closesTogether | forgetsSeeds,
	"jedis":      waits | sendsInTurns | pinsTransactions,
	"ioredis":    patient | resendsOnlyUnanswered | losesRepliesAtReset | prefixesSomeKeys | routesKnownCommands | sendsUnawaited,
	"node-redis": patient | resendsOnlyUnanswered | losesRepliesAtReset | pinsTransactions | sendsUnawaited | dropsUnlistedNodes,
	"rueidis":    patient | resendsOnlyUnanswered | resendsRefusedReads | pinsTransactions,
	"Glide":      patient | resendsOnlyUnanswered | sendsUnawaited,
	"Lettuce":    patient | resendsOnlyUnanswered | sendsUnawaited,
	"SE.Redis":   patient | resendsOnlyUnanswered | sendsUnawaited,
}

// patientName, as a connection's name or in brackets after its library's, says that it has no timeouts.
const patientName = "patient"

func (t traits) has(trait traits) bool { return t&trait == trait }

// resolveTraits follows each change in what a connection has said about itself.
func (id *identity) resolveTraits() (t traits) {
	kin := id.kin()
	for library, known := range libraries {
		if strings.HasPrefix(kin, library) {
			t = known
		}
	}
	if version := make([]int, 2); strings.HasPrefix(id.library, "ioredis") {
		if _, _ = fmt.Sscanf(id.libraryVersion, "%d.%d", &version[0], &version[1]); slices.Compare(version, []int{6, 2}) >= 0 {
			t |= resendsInPlace
		}
	}
	if id.library == "" && id.checkedReady && !strings.HasPrefix(id.name, ioredisAside) {
		t = t&^resendsOnlyUnanswered | opensLikeIoredis
	}
	if id.tracking { // by which rueidis is known under any name
		t |= resendsRefusedReads
	}
	// redis-cli --pipe says nothing at all about itself, and neither do other tools and scripts.
	if id.library == "" && !id.greeted || id.name == patientName || strings.Contains(id.library, "("+patientName) {
		t |= patient
	}
	return t
}

// has reports whether the connection's client has a trait. Any goroutine may ask.
func (c *conn) has(trait traits) bool { return c.identity.Load().traits.has(trait) }

// ioredisAside starts the names of the connections that ioredis keeps for itself, as to ask for the map.
const ioredisAside = "ioredis-cluster("

// noteOpening follows INFO. iovalkey and older releases of ioredis send no name, but check that a
// server is ready with this very word, before any command of their caller's.
func (c *conn) noteOpening(args [][]byte) {
	const openingRequests = 4 // with AUTH, SELECT and CLIENT SETNAME
	if len(args) == 1 && string(args[0]) == "info" && c.requests.Load()+c.work.ran <= openingRequests {
		id := *c.identity.Load()
		id.checkedReady = true
		c.assume(id)
	}
}

// kin returns the name of the connection's library, or of the one that it is a fork of.
func (id *identity) kin() string {
	switch {
	case id.library == "valkey":
		return "rueidis"
	case strings.HasPrefix(id.library, "valkey-py"):
		return "redis-py"
	case strings.HasPrefix(id.library, "iovalkey"), strings.HasPrefix(id.name, ioredisAside), id.library == "" && id.checkedReady:
		return "ioredis"
	}
	return id.library
}
