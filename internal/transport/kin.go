package transport

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A process also dials addresses that its file lacks: those of nodes that were added since, or that are being moved.
// It has them from the directory's records. But if it belongs to a copy of a cluster, the records lead to the original,
// whose ids, secrets and disks may all be the same. Only the cluster's file is sure to differ, as it has the copy's own
// hosts. So a call to such an address is taken only if both ends have some node at the same address.

// maxLandmarks leave room in a hello for its padding.
const maxLandmarks = 1024

var errStranger = errors.New("the cluster's files have no node at the same address, so one is taken for a copy's: " +
	"to change every address of a running cluster, leave one node's for a second round")

// A landmark is the hash of a node's id and address.
type landmark uint64

func landmarkOf(id topology.NodeID, address string) landmark {
	return landmark(xxhash.Sum64String(fmt.Sprint(id, " ", address)))
}

// landmarks are those of a process's file, and then those of the nodes that have taken its calls elsewhere.
// So a gateway may outlive all the nodes in its file.
type landmarks struct {
	mu  sync.Mutex
	all []landmark
}

func (l *landmarks) init(filed map[topology.NodeID]string) {
	for id, address := range filed {
		l.add(id, address)
	}
	slices.Sort(l.all)
}

func (l *landmarks) add(id topology.NodeID, address string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if m := landmarkOf(id, address); address != "" && !slices.Contains(l.all, m) {
		l.all = append(l.all, m)
	}
}

func (l *landmarks) list() []landmark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.all
}

// showKinship adds to a dialler's hello what the peer must have alike, unless the file has it at that address.
func (t *Transport) showKinship(h *hello, address string) {
	if t.options.Filed[h.To] == address {
		return
	}
	own := t.landmarks.list()
	h.Landmarks, h.Settings = own[max(0, len(own)-maxLandmarks):], t.allSettings()
	if t.founding() == 0 { // it has yet to ask for one
		h.Settings = append(slices.Clip(t.options.Settings), t.options.Kinship)
	}
	// A node that has taken this process's calls there is of its cluster, and may be the first to get a new token key.
	if t.founding() != 0 && slices.Contains(own, landmarkOf(h.To, address)) {
		h.Settings = slices.DeleteFunc(h.Settings, func(s Setting) bool { return s == t.options.Kinship })
	}
}

// checkKinship is the listener's part.
func (t *Transport) checkKinship(h *hello) error {
	own := t.landmarks.list()
	if len(h.Landmarks) > 0 && !slices.ContainsFunc(h.Landmarks, func(m landmark) bool { return slices.Contains(own, m) }) {
		return errStranger
	}
	return nil
}

// allSettings also has the two that tell a restored cluster from its original, whatever their files say.
func (t *Transport) allSettings() []Setting {
	founding := Setting{"the founding, which a restore replaces", fmt.Sprintf("%016x", t.founding())}
	return append(slices.Clip(t.options.Settings), t.options.Kinship, founding)
}

func (t *Transport) founding() uint64 {
	if t.options.Founding == nil {
		return 0
	}
	return t.options.Founding()
}
