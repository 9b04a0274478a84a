package transport

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// No file or record lists the gateways, so an operator hears of them only through the nodes that they call.

const (
	// GatewaysNeed is the version that a gateway must read, once the cluster writes it. It is then sent nothing of a later one.
	GatewaysNeed = wire.Floor
	// ReportInterval is how often a gateway repeats a report.
	ReportInterval = time.Second
	reportLife     = 5 * ReportInterval
	// maxReports leave room in a hello for its padding.
	maxReports = 8
)

// A GatewayReport says what is wrong with one.
type GatewayReport struct {
	// Name is the address of its host, if it has not said.
	Name string `json:"name"`
	// Outdated says that it cannot work with a cluster whose upgrade is finished.
	Outdated bool `json:"outdated,omitempty"`
	// Reload says why it keeps its former users and certificates, and Certificate that one of those is about to expire.
	Reload      string `json:"reload,omitempty"`
	Certificate string `json:"certificate,omitempty"`
}

func (r *GatewayReport) code(c *wire.Codec) {
	c.String(&r.Name)
	c.Bool(&r.Outdated)
	c.String(&r.Reload)
	c.String(&r.Certificate)
}

type gatewayReports struct {
	mu  sync.Mutex
	all map[topology.NodeID]datedReport
}

type datedReport struct {
	GatewayReport
	at time.Duration
}

// Report tells a node what is wrong with this gateway.
func (t *Transport) Report(to topology.Node, r GatewayReport) error {
	r.Reload = fmt.Sprintf("%.1000s", r.Reload)
	_, err := t.probe(to.ID, to.PeerAddr, r)
	return err
}

// AskRelease returns the newest version that a node reads at this moment, and some of the outdated gateways that call it.
func (t *Transport) AskRelease(of topology.Node) (reads wire.Version, outdated []GatewayReport, err error) {
	if of.ID == t.options.Self {
		return wire.Newest, t.outdatedGateways(), nil
	}
	answer, err := t.probe(of.ID, of.PeerAddr)
	return answer.Reads, answer.Gateways, err
}

func (t *Transport) gatewaysNeed() wire.Version { return max(GatewaysNeed, t.options.gatewaysNeed) }

// noteGateway takes a caller's hello, whether or not that is refused.
func (t *Transport) noteGateway(h *hello, from net.Addr) {
	r := datedReport{at: poll.Now()}
	switch {
	case h.From < FirstGatewayID || h.ClusterID != t.options.ClusterID:
		return
	case h.Reads < max(t.gatewaysNeed(), t.needs(h.From)):
		r.Name, _, _ = net.SplitHostPort(from.String())
		r.Outdated = true
	case len(h.Gateways) > 0:
		r.GatewayReport = h.Gateways[0]
	default:
		return
	}
	t.reports.mu.Lock()
	defer t.reports.mu.Unlock()
	if t.reports.all == nil {
		t.reports.all = map[topology.NodeID]datedReport{}
	}
	t.reports.all[h.From] = r
}

// GatewayReports returns those that still hold, by name.
func (t *Transport) GatewayReports() (reports []GatewayReport) {
	connected := t.connectedGateways()
	t.reports.mu.Lock()
	defer t.reports.mu.Unlock()
	maps.DeleteFunc(t.reports.all, func(id topology.NodeID, r datedReport) bool {
		return poll.Now()-r.at > reportLife && (!r.Outdated || connected[id] == nil)
	})
	for _, r := range t.reports.all {
		reports = append(reports, r.GatewayReport)
	}
	slices.SortFunc(reports, func(a, b GatewayReport) int { return cmp.Compare(a.Name, b.Name) })
	return reports
}

func (t *Transport) outdatedGateways() []GatewayReport {
	outdated := slices.DeleteFunc(t.GatewayReports(), func(r GatewayReport) bool { return !r.Outdated })
	return outdated[:min(len(outdated), maxReports)]
}

// dropOutdated closes the connections of gateways that the format has left behind since their handshakes.
func (t *Transport) dropOutdated() {
	if len(t.outdatedGateways()) == 0 {
		return
	}
	for id, channels := range t.connectedGateways() {
		for _, ch := range channels {
			if wire.Version(ch.reads.Load()) < t.needs(id) {
				ch.mu.Lock()
				ch.disconnect()
				ch.mu.Unlock()
			}
		}
	}
}

// Gateways counts those that are connected.
func (t *Transport) Gateways() int { return len(t.connectedGateways()) }

// ServesGatewayBelow reports whether one that is connected cannot read some version.
func (t *Transport) ServesGatewayBelow(version wire.Version) bool {
	for _, channels := range t.connectedGateways() {
		if wire.Version(channels[0].reads.Load()) < version {
			return true
		}
	}
	return false
}

func (t *Transport) connectedGateways() map[topology.NodeID][]*channel {
	t.mu.RLock()
	defer t.mu.RUnlock()
	gateways := map[topology.NodeID][]*channel{}
	for key, ch := range t.channels {
		if key.peer >= FirstGatewayID && ch.isConnected() {
			gateways[key.peer] = append(gateways[key.peer], ch)
		}
	}
	return gateways
}
