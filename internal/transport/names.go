package transport

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A node's name must have one holder at a time, or its cells would count two votes as one.
// The other nodes of its region, with which alone it votes, each see to that:
//
//   - They talk to one instance of it at a time.
//   - They take a new one only if no other answers, either at the node's listed address
//     or at the one that the last holder gave.
//   - They never take an old one back, since it knows nothing of what was promised in its
//     name meanwhile, and its memory and its marks would both say that it does. A holder
//     keeps the list of its own predecessors too, for peers that have lost theirs.
//     Such a peer's own marks vouch for nothing: see marks.Table.Tie.

const (
	// probeTimeout is how long a name's holder has to answer for it.
	probeTimeout = time.Second
	// vettingTime is how long a starting node keeps to its own region, unless that takes it
	// in sooner. A twin is thus refused before it can disturb the links to the others.
	vettingTime = 500 * time.Millisecond
	// toldInstances bounds the holders of a name that one hello lists. None is ever forgotten.
	toldInstances = 1024
)

// An Instance stands for one folder on one machine, from a boot on. Its processes
// cannot overlap, and each inherits the marks of the one before. Zero is none.
type Instance uint64

// A Identity says who is using a node's name.
type Identity struct {
	Instance Instance
	// Address is where the claimant's own file says that its peers reach it.
	Address string
}

// An Eviction is a peer's reason why a process may not use its node's name.
type Eviction uint8

// The reasons for an eviction.
const (
	// Twin means that another process is answering to the name.
	Twin Eviction = iota + 1
	// Superseded means that another instance has had the name since this one did.
	Superseded
	// Moved means that the node has run at another address since it did at this one: see moves.go.
	Moved
)

func (e Eviction) Error() string {
	switch e {
	case Twin:
		return "another process is running as this node"
	case Moved:
		return "this node has moved"
	default:
		return "another process has run as this node in the meantime"
	}
}

// predecessors are the former holders of a hello's sender's name, and of its addressee's.
// Yours ends with the last that the sender took in, which may be the addressee itself.
type predecessors struct{ Own, Yours []Instance }

func (r *registry) predecessors(self, peer topology.NodeID) predecessors {
	latest := func(list []Instance) []Instance { return list[max(0, len(list)-toldInstances):] }
	theirs := r.holder(peer)
	if theirs.Instance != 0 {
		theirs.Former = append(slices.Clip(theirs.Former), theirs.Instance)
	}
	return predecessors{latest(r.holder(self).Former), latest(theirs.Former)}
}

var errHolderChanged = errors.New("another process has just taken the node's name")

// A holder is what a node knows of another's name.
type holder struct {
	Identity
	Former  []Instance // oldest first
	version int        // of the registry, when this was entered
}

// A registry has the holders of the names in a node's region.
type registry struct {
	mu      sync.Mutex
	holders map[topology.NodeID]holder
	version int

	saving sync.Mutex
	saved  int // a version; written under both locks

	vetted     chan struct{} // closed once the region has taken this node in
	markVetted func()
	vettedBy   time.Time
	evicted    sync.Once
}

func (r *registry) init(o *Options) {
	r.holders, r.vetted, r.vettedBy = map[topology.NodeID]holder{}, make(chan struct{}), time.Now().Add(vettingTime)
	r.markVetted = sync.OnceFunc(func() { close(r.vetted) })
	if o.Claim.Instance == 0 {
		r.markVetted()
	}
	var saved map[topology.NodeID]holder
	if err := json.Unmarshal(o.SavedHolders, &saved); err == nil && saved != nil {
		r.holders = saved
	} else if len(o.SavedHolders) > 0 {
		o.Logger.Warn("ignoring the saved holders of the region's names", "error", err)
	}
}

func (r *registry) holder(id topology.NodeID) holder {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.holders[id]
}

func (r *registry) awaitVetting() {
	select {
	case <-r.vetted:
	case <-time.After(time.Until(r.vettedBy)):
	}
}

// guards reports whether this process answers for a peer's name.
func (t *Transport) guards(peer *hello) bool {
	return t.options.Claim.Instance != 0 && peer.Instance != 0 && peer.Region == t.options.Region
}

// vet makes a connection's peer the holder of its name, or says why it cannot be.
func (t *Transport) vet(c *connection) error {
	if node, ok := t.options.Lookup(c.peer.From); ok {
		t.options.Resolver.Alive(node.PeerAddr) // first, as a rival is sought where its name leads now
	}
	if err := t.vetResidence(&c.peer); err != nil {
		return err
	}
	if !t.guards(&c.peer) {
		return t.vetAddress(c)
	}
	id, claim := c.peer.From, c.peer.Identity
	last := t.registry.holder(id)
	if slices.Contains(last.Former, claim.Instance) {
		return Superseded
	}
	if claim.Instance != last.Instance {
		addresses := []string{last.Address}
		if listed, _ := t.options.Lookup(id); listed.PeerAddr != last.Address {
			addresses = append(addresses, listed.PeerAddr)
		}
		if address, found := t.findRival(&c.peer, addresses, last.Former); found {
			return fmt.Errorf("%w, at %s", Twin, address)
		}
	}
	if err := t.transfer(id, last.Instance, claim); err != nil {
		return err
	}
	t.registry.retire(id, claim.Instance, c.peer.Predecessors.Own)
	yours := c.peer.Predecessors.Yours
	if n := len(yours); n > 0 && yours[n-1] == t.options.Claim.Instance {
		yours = yours[:n-1]
	}
	t.registry.retire(t.options.Self, t.options.Claim.Instance, yours)
	t.saveHolder(id)
	t.saveHolder(t.options.Self)
	return nil
}

// retire adds to a name's former holders, unless its present one is said to be among them.
func (r *registry) retire(id topology.NodeID, present Instance, former []Instance) {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.holders[id]
	unknown := slices.DeleteFunc(slices.Clone(former), func(i Instance) bool { return slices.Contains(h.Former, i) })
	if len(unknown) > 0 && !slices.Contains(former, present) {
		r.version++
		r.holders[id] = holder{h.Identity, slices.Concat(unknown, h.Former), r.version}
	}
}

// findRival returns an address at which some other instance answers to a claimant's name.
func (t *Transport) findRival(claimant *hello, addresses []string, harmless []Instance) (address string, found bool) {
	rivals, timeout := make(chan string, len(addresses)), time.After(probeTimeout)
	for _, address := range addresses {
		t.workers.Go(func() {
			rival, _ := t.probe(claimant.From, address) // one that does not answer is none
			if i := rival.Instance; i == 0 || i == claimant.Instance || slices.Contains(harmless, i) || t.succeeds(claimant, &rival) {
				address = ""
			}
			rivals <- address
		})
	}
	for range addresses {
		select {
		case address := <-rivals:
			if address != "" {
				return address, true
			}
		case <-timeout:
			return "", false
		}
	}
	return "", false
}

// probe returns the hello of whoever answers to a name at an address, or else an empty one.
func (t *Transport) probe(id topology.NodeID, address string, reports ...GatewayReport) (answer hello, err error) {
	raw, err := t.connect(address)
	if err != nil {
		return answer, err
	}
	err = t.handshake(raw, false, func(c *connection) (*channel, error) {
		question := t.greeting(id)
		question.Probe, question.Gateways = true, reports
		err := t.ask(c, question, address)
		if err == nil {
			answer = c.peer
		}
		return nil, err
	})
	return answer, err
}

// transfer passes a name on, and cuts its last holder off.
func (t *Transport) transfer(id topology.NodeID, from Instance, to Identity) error {
	r := &t.registry
	r.mu.Lock()
	defer r.mu.Unlock()
	h := r.holders[id]
	switch {
	case h.Identity == to:
		return nil
	case h.Instance == to.Instance || h.Instance == 0: // nobody loses it
	case h.Instance != from:
		return errHolderChanged
	default:
		h.Former = append(slices.Clip(h.Former), from)
	}
	r.version++
	r.holders[id] = holder{to, h.Former, r.version}
	for class := range classCount {
		if ch := t.channel(channelKey{id, class}); ch != nil {
			ch.mu.Lock()
			ch.disconnect()
			ch.mu.Unlock()
		}
	}
	return nil
}

// saveHolder returns once a restart would remember a name's holder.
func (t *Transport) saveHolder(id topology.NodeID) {
	r := &t.registry
	unsaved := func() (data []byte, version int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if t.options.SaveHolders != nil && r.holders[id].version > r.saved {
			data, _ = json.Marshal(r.holders) // plain fields
		}
		return data, r.version
	}
	if data, _ := unsaved(); data == nil {
		return // without waiting for the disk on behalf of another name
	}
	r.saving.Lock()
	defer r.saving.Unlock()
	if data, version := unsaved(); data != nil {
		t.options.SaveHolders(data)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.saved = version
	}
}

// attachHolder starts using a vetted connection, unless its peer has lost its name since.
func (t *Transport) attachHolder(ch *channel, c *connection) error {
	if t.guards(&c.peer) {
		r := &t.registry
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.holders[ch.peer].Instance != c.peer.Instance {
			c.close()
			return errHolderChanged
		}
		r.markVetted()
	}
	ch.attach(c)
	return nil
}

// evict silences this process for good, as a peer has told it to.
func (t *Transport) evict(refusal hello) {
	t.registry.evicted.Do(func() {
		t.disconnect()
		t.options.Evicted(fmt.Errorf("%w%s", refusal.Eviction, strings.TrimPrefix(refusal.Refusal, refusal.Eviction.Error())))
	})
}
