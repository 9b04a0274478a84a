// Package library has all that goes by the name of a client's library.
package library

import (
	"fmt"
	"slices"
	"strings"
)

// Traits say what a client's library does behind its caller's back. The wire shows none of that, so they go by the
// name that it gives. No trait is the safe assumption: such a client may give a whole pipeline as little as two
// seconds, and may send all of it again if that runs out or its connection ends.
type Traits uint32

const (
	// Waits for a pipeline of any length, so long as replies keep coming.
	Waits Traits = 1 << iota
	// BearsDelay in its sending too, so its input may be left in the socket.
	BearsDelay
	// SendsInTurns sends one pipeline at a time, and so never live traffic.
	SendsInTurns
	// ResendsOnlyUnanswered matches replies to requests one by one, so its connection may end between any two.
	ResendsOnlyUnanswered
	// OpensLikeIoredis gave no name, and opened as iovalkey and older releases of ioredis do. Any application may.
	OpensLikeIoredis
	// ReadsBeforeWriting has taken all its replies before it can meet a reset.
	ReadsBeforeWriting
	// LosesRepliesAtReset discards the replies that it has yet to read, however long ago they came.
	LosesRepliesAtReset
	// ClosesTogether may close all its connections when one fails, and then repeat their writes and drop their WATCH.
	ClosesTogether
	// ResendsRefusedReads does so after any error that starts with TRYAGAIN, once the rest of its pipeline has run.
	ResendsRefusedReads
	// HeedsCachingRefusal caches no reply if CLIENT CACHING has failed.
	HeedsCachingRefusal
	// PrefixesSomeKeys has an option that prefixes the keys of only those commands that it knows.
	PrefixesSomeKeys
	// RoutesKnownCommands by their keys, and sends any other to any master.
	RoutesKnownCommands
	// PinsTransactions to one connection, whatever becomes of its slot map.
	PinsTransactions
	// ForgetsWatches sends a transaction on a new connection if the one with its WATCH has ended, in either mode.
	ForgetsWatches
	// PollsMap asks for its slot map again at least once a minute while it is in use.
	PollsMap
	// SendsUnawaited lets one caller send a request before the last has its reply, and so by another route.
	SendsUnawaited
	// ResendsInPlace sends a redirected request again before its caller's next, unless it was part of a pipeline.
	ResendsInPlace
	// ResendsFromPipelines does so even then.
	ResendsFromPipelines
	// QueuesWithoutMaster keeps its requests in order after losing its only master, if it knows some other node.
	QueuesWithoutMaster
	// DropsUnlistedNodes fails the requests that are under way on a node which its new slot map leaves out.
	DropsUnlistedNodes
	// NeedsReplicas may be phpredis, which gives no name, and crashes at a redirect if its slot map lists none.
	NeedsReplicas

	// Patient has no timeouts.
	Patient = Waits | BearsDelay
)

// libraries has the traits of each, by the start of its name. Those of Jedis, Lettuce, StackExchange.Redis and
// valkey-glide have not been tested.
var libraries = map[string]Traits{
	"go-redis":   ReadsBeforeWriting | HeedsCachingRefusal | PinsTransactions | PollsMap,
	"redis-py":   Waits | SendsInTurns | ReadsBeforeWriting | ClosesTogether,
	"jedis":      Waits | SendsInTurns | PinsTransactions,
	"ioredis":    Patient | ResendsOnlyUnanswered | LosesRepliesAtReset | PrefixesSomeKeys | RoutesKnownCommands | SendsUnawaited | ResendsInPlace | ForgetsWatches,
	"node-redis": Patient | ResendsOnlyUnanswered | LosesRepliesAtReset | PinsTransactions | SendsUnawaited | DropsUnlistedNodes,
	"rueidis":    Patient | ResendsOnlyUnanswered | ResendsRefusedReads | PinsTransactions,
	"Glide":      Patient | ResendsOnlyUnanswered | SendsUnawaited,
	"Lettuce":    Patient | ResendsOnlyUnanswered | SendsUnawaited,
	"SE.Redis":   Patient | ResendsOnlyUnanswered | SendsUnawaited,
}

// patientName, as a connection's name or in brackets after its library's, says that it has no timeouts.
const patientName = "patient"

// Has reports whether t includes a trait.
func (t Traits) Has(trait Traits) bool { return t&trait == trait }

// A Greeting is what a connection has said about itself.
type Greeting struct {
	Name, Library, Version string
	// It has sent HELLO, turned on CLIENT TRACKING, and opened with the INFO that ioredis sends.
	Greeted, Tracking, CheckedReady bool
}

// Traits returns those of the connection's client.
func (g Greeting) Traits() (t Traits) {
	kin := g.kin()
	for library, known := range libraries {
		if strings.HasPrefix(kin, library) {
			t = known
		}
	}
	if version := make([]int, 2); strings.HasPrefix(g.Library, "ioredis") {
		if _, _ = fmt.Sscanf(g.Version, "%d.%d", &version[0], &version[1]); slices.Compare(version, []int{6, 2}) >= 0 {
			t |= ResendsFromPipelines | QueuesWithoutMaster
		}
	}
	if g.Library == "" && g.CheckedReady && !strings.HasPrefix(g.Name, ioredisAside) {
		t = t&^ResendsOnlyUnanswered | OpensLikeIoredis
	}
	if g.Tracking { // by which rueidis is known under any name
		t |= ResendsRefusedReads
	}
	if kin == "" && !g.Greeted {
		t |= NeedsReplicas
	}
	// redis-cli --pipe says nothing at all about itself, and neither do other tools and scripts.
	if g.Library == "" && !g.Greeted || g.Name == patientName || strings.Contains(g.Library, "("+patientName) {
		t |= Patient
	}
	return t
}

// ioredisAside starts the names of the connections that ioredis keeps for itself, as to ask for the map.
const ioredisAside = "ioredis-cluster("

// kin returns the name of the connection's library, or of the one that it is a fork of.
func (g Greeting) kin() string {
	switch {
	case g.Library == "valkey":
		return "rueidis"
	case strings.HasPrefix(g.Library, "valkey-py"):
		return "redis-py"
	case strings.HasPrefix(g.Library, "iovalkey"), strings.HasPrefix(g.Name, ioredisAside), g.Library == "" && g.CheckedReady:
		return "ioredis"
	}
	return g.Library
}
