package command

import (
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A CountRequest is a survey that asks for the number of a shard's keys. The reply has that and
// the number of those that expire, or is an empty array while they are being counted.
type CountRequest struct {
	// Waited is how long ago the client asked. A count that is no older will do.
	Waited time.Duration
	// InPassing says that the client did not ask for the count in particular, so it is not worth much work.
	InPassing bool
	// Leftovers asks for 1 in place of the keys if the shard has any of those, and else for 0. See HasLeftovers.
	Leftovers bool
}

// The second word is no cursor, so a release that takes every survey for a SCAN refuses this one.
const countName, countAll, countFew = "dbsize", "all", "few"

// leftoversName stands in place of countName, so that v0.8.0 refuses the request.
const leftoversName = "leftovers"

// Command returns the request's words.
func (q CountRequest) Command() [][]byte {
	name, effort := countName, countAll
	if q.Leftovers {
		name = leftoversName
	}
	if q.InPassing {
		effort = countFew
	}
	return [][]byte{[]byte(name), []byte(effort), strconv.AppendInt(nil, int64(q.Waited), 10)}
}

// CountRequest reports whether a survey is one of those.
func (p *Program) CountRequest() (q CountRequest, ok bool) {
	if len(p.Commands) != 1 || len(p.Commands[0]) != 3 || !engine.Is(p.Commands[0][0], countName) && !engine.Is(p.Commands[0][0], leftoversName) {
		return q, false
	}
	waited, ok := engine.ParseInt(p.Commands[0][2])
	return CountRequest{time.Duration(waited), engine.Is(p.Commands[0][1], countFew), engine.Is(p.Commands[0][0], leftoversName)}, ok
}

// Count answers the request from a snapshot, of which the slots before end are served.
func (q CountRequest) Count(sn *store.Snapshot, end topology.Slot) (c keycount.Count, _ error) {
	if !q.Leftovers {
		return CountKeys(sn, end, q.InPassing)
	}
	left, err := restores.HasLeftovers(sn)
	if left {
		c.Keys = 1
	}
	return c, err
}

// keysInPassing take about a twentieth of a second to count.
const keysInPassing = 200_000

// CountKeys counts users' keys in the slots before end. As in Valkey, one that is overdue counts until it is deleted.
func CountKeys(sn *store.Snapshot, end topology.Slot, inPassing bool) (c keycount.Count, err error) {
	tooMany := func() bool { return inPassing && c.Keys > keysInPassing }
	count := func(n *int64, space store.Space, from, to []byte, prefixBytes int) {
		if err == nil && !tooMany() {
			err = sn.EachKey(space, from, to, func(slot topology.Slot, key []byte) bool {
				if slot < end && !partition.Hidden(slot, key[prefixBytes:]) {
					*n++
				}
				return slot < end && !tooMany()
			})
		}
	}
	count(&c.Keys, store.Records, nil, nil, layout.HashBytes)
	count(&c.Keys, store.History, nil, nil, layout.HashBytes)
	count(&c.Expiring, store.Members, layout.AppendID(nil, 0), layout.AppendTombstoneKey(nil, nil), layout.DeadlineBytes)
	if err == nil && tooMany() {
		err = keycount.ErrTooMany
	}
	return c, err
}
