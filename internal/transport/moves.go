package transport

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A host that a name has left may boot again, with its old folder and its old files. Asking whether
// another process answers is not enough then: it would take the name whenever the real node is down,
// and keep it. So any peer that knows of the move refuses it, unless its own file lists it there.

// Residences order the addresses at which nodes have run. Any goroutine may use them.
type Residences interface {
	// Residence says how lately this node is known to have been at its present address. Zero is never.
	Residence() uint64
	// HasLeft reports whether a node has been at another address since a residence at this one.
	HasLeft(id topology.NodeID, address string, residence uint64) bool
}

func (t *Transport) residence() uint64 {
	if t.options.Residences == nil {
		return 0
	}
	return t.options.Residences.Residence()
}

// vetResidence refuses an old host. One that this node's file still lists, or lists again, is refused
// only while the node answers at its later address.
func (t *Transport) vetResidence(peer *hello) error {
	if t.options.Residences == nil || !t.options.Residences.HasLeft(peer.From, peer.Address, peer.Residence) {
		return nil
	}
	later := t.options.Announced(peer.From)
	if !t.listed(peer) {
		return fmt.Errorf("%w, to %s; if it is to move back, first give every other node the cluster's file that says so, or delete the file `directory` in this folder", Moved, later)
	}
	if _, found := t.findRival(peer, []string{later}, nil); found {
		return fmt.Errorf("%w, at %s", Twin, later)
	}
	return nil
}

// vetAddress refuses another region's node that calls from elsewhere, while another answers at its listed address.
// Twins of a whole region know only each other there, so none of that region would.
func (t *Transport) vetAddress(c *connection) error {
	if !c.accepted || t.options.Claim.Instance == 0 || c.peer.Instance == 0 {
		return nil
	}
	if listed, _ := t.options.Lookup(c.peer.From); listed.PeerAddr != c.peer.Address {
		if address, found := t.findRival(&c.peer, []string{listed.PeerAddr}, c.peer.Predecessors.Own); found {
			return fmt.Errorf("%w, at %s", Twin, address)
		}
	}
	return nil
}

// succeeds reports whether a claimant is where the name has gone to from a rival's host. This node may have missed that.
func (t *Transport) succeeds(claimant, rival *hello) bool {
	return t.listed(claimant) && rival.Address != claimant.Address && 0 < rival.Residence && rival.Residence < claimant.Residence
}

func (t *Transport) listed(peer *hello) bool {
	node, _ := t.options.Lookup(peer.From)
	return node.PeerAddr == peer.Address
}
