package slotmap

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// A view is a part of a reply that is the same for every client.
type view int

const (
	claimsView view = iota
	claimsAsReplicasView
	claimsTwiceView
	shardsView
	nodesView
	views
)

func (m *Map) appendView(out []byte, v view, resp3 bool, encode func() []byte) []byte {
	c := &m.encoded[v][0]
	if resp3 {
		c = &m.encoded[v][1]
	}
	c.once.Do(func() { c.bytes = encode() })
	return append(out, c.bytes...)
}

// A Dialect is a form of CLUSTER SLOTS that suits how a library reads it. Each routes every slot as the plain one does.
type Dialect uint8

const (
	// Plain has one claim for each shard.
	Plain Dialect = iota
	// OneMaster is for ioredis. It sends a command whose keys it cannot find, such as HS.DO, to any master, so that
	// such commands would pass one another. But it skips a node without a host, and routes by the first that is left.
	// So the primaries are listed where replicas belong, and a first claim, which the next overrides, names a single master.
	// That claim lists every other node that may be running too. ioredis drops its connection to one that a map leaves out, and
	// sends again what was under way there.
	OneMaster
	// WithSelf is for node-redis, which fails the requests that are under way on a node that a map leaves out, and
	// routes by the last claim. A first claim keeps the node that has just redirected it.
	WithSelf
	// OwnReplicas is for phpredis 5.3, which crashes at a MOVED to a new node if its map has no replica. Each primary is
	// listed as its own, in its first claim.
	OwnReplicas
)

// AppendSlots appends the reply to CLUSTER SLOTS for a client on some host.
func (m *Map) AppendSlots(out []byte, dialect Dialect, clientHost string, resp3 bool) []byte {
	var first []*primary // these claim slot 0 in vain
	v := claimsView
	switch {
	case dialect == OneMaster && len(m.serving())+len(m.idle) > 1:
		first, v = append(m.servingFor(clientHost), m.idle...), claimsAsReplicasView
	case dialect == WithSelf && len(m.primaries[0].ranges) == 0:
		first = m.primaries[:1]
	case dialect == OwnReplicas:
		v = claimsTwiceView
	}
	if first == nil {
		out = resp.AppendArray(out, len(m.claims))
	} else {
		out = appendClaim(resp.AppendArray(out, 1+len(m.claims)), topology.SlotRange{End: 1}, resp3, first...)
	}
	return m.appendView(out, v, resp3, func() (b []byte) {
		listed := make(map[*primary]bool)
		for _, c := range m.claims {
			switch {
			case v == claimsAsReplicasView:
				b = appendClaim(b, c.SlotRange, resp3, new(primary), c.primary)
			case v == claimsTwiceView && !listed[c.primary]:
				listed[c.primary] = true
				b = appendClaim(b, c.SlotRange, resp3, c.primary, c.primary)
			default:
				b = appendClaim(b, c.SlotRange, resp3, c.primary)
			}
		}
		return b
	})
}

// AppendSole appends a reply to CLUSTER SLOTS that gives every slot to the one primary for a client's host. It is for
// ioredis where no node redirects. That asks any node that it knows for its next map, so all must name the same. A first
// claim, which the second overrides, has the others as replicas.
func (m *Map) AppendSole(out []byte, clientHost string, resp3 bool) []byte {
	nodes := m.servingFor(clientHost)
	out = appendClaim(resp.AppendArray(out, 2), topology.SlotRange{End: 1}, resp3, nodes...)
	return appendClaim(out, topology.SlotRange{End: topology.Slots}, resp3, nodes[0])
}

// maxSpares bounds how many other nodes redis-py is told of.
const maxSpares = 5

// AppendWithSpares is AppendSole for redis-py, which forgets the nodes that it was given in favour of those in its map, and
// routes by the first claim. A second claim names spares for it to ask. They are replicas, as it sends SCAN and DBSIZE to
// every primary. A client that is to stay gets the process that answers.
func (m *Map) AppendWithSpares(out []byte, clientHost string, stay, resp3 bool) []byte {
	nodes := m.servingFor(clientHost)
	if self := m.primaries[0]; stay {
		nodes = slices.Insert(slices.DeleteFunc(nodes, func(p *primary) bool { return p == self }), 0, self)
	}
	own, others := nodes[0], nodes[1:min(len(nodes), 1+maxSpares)]
	out = appendClaim(resp.AppendArray(out, 2), topology.SlotRange{End: topology.Slots}, resp3, own)
	return appendClaim(out, topology.SlotRange{End: 1}, resp3, m.withSpares(own, others)...)
}

// withSpares returns a primary, and then some others' ports for every key. Its own follows, as they may all be gone
// by the time that it stops. If there are no others, those of the nodes without slots come last.
//
// asyncio's client keeps the role under which it first met an address, so no spare may have one that a primary has had or
// will have. That client compares a replica's port as text, and so a leading zero sets them apart.
func (m *Map) withSpares(own *primary, others []*primary) []*primary {
	ports, owners := []*primary{own}, append(slices.Clip(others), own)
	if len(others) == 0 {
		owners = append(owners, m.idle[:min(len(m.idle), maxSpares)]...)
	}
	for _, p := range owners {
		if m.otherPorts != nil {
			p = m.otherPorts[p.node]
		}
		if p != nil && !slices.ContainsFunc(ports[1:], func(q *primary) bool { return q.id == p.id }) {
			ports = append(ports, &primary{id: p.id, host: p.host, port: p.port, leadingZero: true})
		}
	}
	return ports
}

func appendClaim(out []byte, slots topology.SlotRange, resp3 bool, nodes ...*primary) []byte {
	out = appendBounds(resp.AppendArray(out, 2+len(nodes)), slots)
	for _, p := range nodes {
		out = resp.AppendBulkString(resp.AppendArray(out, 4), p.host)
		if p.leadingZero {
			out = resp.AppendBulkString(out, "0"+strconv.Itoa(p.port))
		} else {
			out = resp.AppendInt(out, int64(p.port))
		}
		out = resp.AppendMap(resp.AppendBulkString(out, p.id), 0, resp3)
	}
	return out
}

func appendBounds(out []byte, slots topology.SlotRange) []byte {
	return resp.AppendInt(resp.AppendInt(out, int64(slots.First)), int64(slots.End)-1)
}

// AppendShards appends the reply to CLUSTER SHARDS.
func (m *Map) AppendShards(out []byte, resp3 bool) []byte {
	return m.appendView(out, shardsView, resp3, func() []byte {
		b := resp.AppendArray(nil, len(m.serving()))
		for _, p := range m.serving() {
			b = resp.AppendBulkString(resp.AppendMap(b, 2, resp3), "slots")
			b = resp.AppendArray(b, 2*len(p.ranges))
			for _, r := range p.ranges {
				b = appendBounds(b, r)
			}
			b = m.appendShardNode(resp.AppendArray(resp.AppendBulkString(b, "nodes"), 1), p, resp3)
		}
		return b
	})
}

func (m *Map) appendShardNode(out []byte, p *primary, resp3 bool) []byte {
	var fields []byte
	count := 0
	text := func(name, value string) {
		fields, count = resp.AppendBulkString(resp.AppendBulkString(fields, name), value), count+1
	}
	number := func(name string, value int) {
		fields, count = resp.AppendInt(resp.AppendBulkString(fields, name), int64(value)), count+1
	}
	text("id", p.id)
	number("port", p.port)
	text("ip", p.host)
	text("endpoint", p.host)
	text("role", "master")
	number("replication-offset", 0)
	text("health", "online")
	if m.secure {
		number("tls-port", p.port)
	}
	return append(resp.AppendMap(out, count, resp3), fields...)
}

// AppendNodes appends the reply to CLUSTER NODES.
func (m *Map) AppendNodes(out []byte, resp3 bool) []byte {
	return m.appendView(out, nodesView, resp3, func() []byte {
		var lines strings.Builder
		for i, p := range m.primaries {
			flags := "master"
			if i == 0 {
				flags = "myself,master"
			}
			fmt.Fprintf(&lines, "%s %s:%d@0 %s - 0 0 1 connected", p.id, p.host, p.port, flags)
			for _, r := range p.ranges {
				fmt.Fprintf(&lines, " %d-%d", r.First, r.End-1)
			}
			lines.WriteByte('\n')
		}
		return resp.AppendText(nil, lines.String(), resp3)
	})
}

// Size returns how many nodes the map lists, and how many of those have slots.
func (m *Map) Size() (known, serving int) { return len(m.primaries), len(m.serving()) }

// SelfID returns the name of the process that answers.
func (m *Map) SelfID() string { return m.primaries[0].id }
