// Package slotmap encodes a region's layout as the replies to CLUSTER, from which clients learn where to send each slot.
//
// Clients take each node to be either a primary or the replica of one, whereas a node here leads some shards and
// follows others. So a map has only primaries. A fleet of clients asks for it all at once, so each reply is encoded once.
package slotmap

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A Map gives each slot to a primary. Any goroutine may use it.
type Map struct {
	secure    bool
	primaries []*primary // the process that answers comes first, even if it has no slots
	claims    []claim    // in the order of their slots
	// idle are the nodes without slots that may be running.
	idle []*primary
	// otherPorts are those that take every key, if the map names cluster ports.
	otherPorts map[topology.NodeID]*primary

	encoded [views][2]cached // by whether it is in RESP3
}

type primary struct {
	id, host string
	port     int
	ranges   []topology.SlotRange
	node     topology.NodeID
	// leadingZero has CLUSTER SLOTS give the port as text that starts with one.
	leadingZero bool
}

type claim struct {
	topology.SlotRange
	primary *primary
}

type cached struct {
	once  sync.Once
	bytes []byte
}

// Source is what a process makes maps from.
type Source struct {
	Cluster *topology.Cluster
	// Self is the port by which the process is known in the map.
	Self topology.Endpoint
	// Secure says that the ports take TLS.
	Secure bool
}

// ByShard returns a map that gives each shard to an endpoint, but for some slots that go to others. One without an
// address stands for the process itself.
func (s Source) ByShard(endpointsOf func(topology.Shard) (topology.Endpoint, map[topology.Slot]topology.Endpoint)) *Map {
	self := s.primary(s.Self)
	m := &Map{secure: s.Secure, primaries: []*primary{self}}
	known := map[topology.Endpoint]*primary{s.Self: self}
	give := func(first, end topology.Slot, endpoint topology.Endpoint) {
		if first == end {
			return
		}
		p := self
		if endpoint.Addr != "" {
			if p = known[endpoint]; p == nil {
				p = s.primary(endpoint)
				m.primaries, known[endpoint] = append(m.primaries, p), p
			}
		}
		m.give(topology.SlotRange{First: first, End: end}, p)
	}
	holders := s.Cluster.Map()
	for _, shard := range holders.Shards() {
		endpoint, exceptions := endpointsOf(shard)
		rest, _ := holders.SlotsOf(shard)
		for _, slot := range slices.Sorted(maps.Keys(exceptions)) {
			if !rest.Has(slot) { // it has just gone to a new shard
				continue
			}
			give(rest.First, slot, endpoint)
			give(slot, slot+1, exceptions[slot])
			rest.First = slot + 1
		}
		give(rest.First, rest.End, endpoint)
	}
	return m
}

// withoutSlots returns those of some endpoints that a map gives none.
func (s Source) withoutSlots(m *Map, endpoints []topology.Endpoint) (idle []*primary) {
	for _, endpoint := range endpoints {
		if p := s.primary(endpoint); !slices.ContainsFunc(m.serving(), func(q *primary) bool { return q.id == p.id }) {
			idle = append(idle, p)
		}
	}
	return idle
}

// Whole returns a map that gives every slot to the process itself.
func (s Source) Whole() *Map {
	m := &Map{secure: s.Secure, primaries: []*primary{s.primary(s.Self)}}
	m.give(topology.SlotRange{End: topology.Slots}, m.primaries[0])
	return m
}

// ID returns the name by which clients know an endpoint.
func (s Source) ID(e topology.Endpoint) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %s", s.Cluster.ID, e.Node, e.Addr))
	return hex.EncodeToString(sum[:20])
}

func (s Source) primary(e topology.Endpoint) *primary {
	host, port := Split(e.Addr)
	return &primary{id: s.ID(e), host: host, port: port, node: e.Node}
}

// Split returns the parts of an address that has been validated.
func Split(addr string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(digits)
	return host, port
}

// Moved returns the error that sends a slot's requests to an address. Clients expect no brackets around an IPv6 host.
func Moved(slot topology.Slot, addr string) string {
	host, port := Split(addr)
	return fmt.Sprintf("MOVED %d %s:%d", slot, host, port)
}

func (m *Map) give(slots topology.SlotRange, p *primary) {
	m.claims, p.ranges = append(m.claims, claim{slots, p}), append(p.ranges, slots)
}

// serving returns the primaries that have slots.
func (m *Map) serving() []*primary {
	if len(m.primaries[0].ranges) == 0 {
		return m.primaries[1:]
	}
	return m.primaries
}

// NodeFor returns the node that a client's host is given for all slots, unless it is to stay with another.
func (m *Map) NodeFor(clientHost string) topology.NodeID { return m.servingFor(clientHost)[0].node }

// servingFor returns the primaries that have slots, in an order that spreads clients' hosts over them.
// All nodes pick the same, and few hosts change their first when one comes or goes.
func (m *Map) servingFor(clientHost string) []*primary {
	seed := xxhash.Sum64String(clientHost)
	rank := func(p *primary) uint64 {
		digest := xxhash.NewWithSeed(seed)
		_, _ = digest.WriteString(p.id)
		return digest.Sum64()
	}
	return slices.SortedFunc(slices.Values(m.serving()), func(a, b *primary) int { return cmp.Compare(rank(b), rank(a)) })
}
