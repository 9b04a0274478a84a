package node

import (
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/transport"
	"github.com/homestead-db/homestead/internal/transport/netem"
	"github.com/homestead-db/homestead/internal/transport/resolver"
)

// holders is the file that says which instance has each name in the region.
type holders struct {
	saved []byte
	save  func([]byte)
}

// openHolders comes before any cell starts. A node that may have forgotten a name's former
// holder would take that back, and so must not join it in vouching for their cells.
func (n *node) openHolders() {
	saved, save := n.keptFile(folder.Holders)
	n.holders = holders{saved, n.marks.Tie(saved, save)}
}

// peerOptions returns what a handshake needs.
func (n *node) peerOptions(id func() founding.ID) (options transport.Options, err error) {
	p := n.config
	options = transport.Options{
		ClusterID: p.Cluster.ID, Self: n.self.ID, Region: n.self.Region, TLS: n.credentials.PeerTLS, Settings: settingsOf(p.Cluster),
		Kinship: kinshipOf(p.TokenKey), Filed: addressesOf(p.Cluster), Founding: func() uint64 { return uint64(id()) }, Logger: n.logger,
	}
	if p.LinksFile != "" {
		options.Emulate, err = emulate(p.LinksFile, n.self.Region)
	}
	return options, err
}

// startHost connects the host to its peers, and starts its loop.
func (n *node) startHost() (stop func(), err error) {
	p := n.config
	options, err := n.peerOptions(n.host.Founding().ID)
	if err != nil {
		return nil, err
	}
	options.Loop, options.Format, options.Lookup = n.loop.Loop, n.host.Format, n.lookup
	options.BelowFloor = n.host.BelowFloor
	options.FirstFormat = shards{n}.gatewayFormat
	options.Announced = n.host.Directory().Announced
	n.resolver = resolver.New(net.DefaultResolver.LookupHost)
	options.Resolver = n.resolver
	stopResolver := n.startResolver(n.host.Founding().ID, n.knownAddresses)
	if !p.IsGateway() {
		options.Claim = transport.Identity{Instance: transport.Instance(n.marks.Instance), Address: n.self.PeerAddr}
		options.SavedHolders, options.SaveHolders = n.holders.saved, n.holders.save
		options.Residences = n.host.Directory()
		options.Evicted = func(why error) { n.evicted <- why }
		if options.Listener, err = n.listen(p.PeerListen); err != nil {
			stopResolver()
			return nil, fmt.Errorf("listening for peers: %w", err)
		}
	}
	connected := make(chan struct{})
	options.Receive = func(from topology.NodeID, class transport.Class, frame []byte) {
		if transport.OnMainLoop(from, class) {
			n.receive(from, class, frame, n.loop.post)
		} else {
			<-connected
			n.receive(from, class, frame, n.loop.deliver)
		}
	}
	n.transport = transport.New(options)
	close(connected)

	stopping := make(chan struct{})
	go n.loop.run(n.host, stopping)
	if p.IsGateway() {
		go n.reportTroubles(stopping)
	}
	return func() {
		close(stopping)
		<-n.loop.Done()
		n.reactors.stop()
		_ = n.transport.Close() // nothing is left to tell of an error
		stopResolver()
	}, nil
}

// emulate puts the links in a file under a region's connections.
func emulate(file string, self topology.Region) (func(topology.Region, time.Duration) transport.Path, error) {
	links, err := netem.OpenLinks(file)
	return func(peer topology.Region, timeout time.Duration) transport.Path {
		if path := links.Path(self, peer, timeout); path != nil {
			return path
		}
		return nil
	}, err
}

const maxKeptEvents = 256

var eventLists = sync.Pool{New: func() any { return new([]host.Event) }}

func (n *node) receive(from topology.NodeID, class transport.Class, frame []byte, deliver func(...host.Event) bool) {
	memory := eventLists.Get().(*[]host.Event)
	events, err := n.host.Accept(from, class, frame, *memory)
	if err != nil {
		n.logger.Warn("a peer sent a frame that is refused", "peer", from, "error", err)
	}
	if events = n.host.Route(events); len(events) > 0 {
		deliver(events...)
	}
	if cap(events) <= maxKeptEvents {
		clear(events[:cap(events)])
		*memory = events[:0]
		eventLists.Put(memory)
	}
}

// peerReads is asked before there is a transport if a cell sends something as it opens.
func (n *node) peerReads(peer topology.NodeID, class transport.Class) wire.Version {
	if n.transport == nil {
		return wire.Newest
	}
	return n.transport.Reads(peer, class)
}
