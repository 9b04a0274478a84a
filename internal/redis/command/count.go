package command

import (
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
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
}

// The second word is no cursor, so a release that takes every survey for a SCAN refuses this one.
const countName, countAll, countFew = "dbsize", "all", "few"

// Command returns the request's words.
func (q CountRequest) Command() [][]byte {
	effort := countAll
	if q.InPassing {
		effort = countFew
	}
	return [][]byte{[]byte(countName), []byte(effort), strconv.AppendInt(nil, int64(q.Waited), 10)}
}

// CountRequest reports whether a survey is one of those.
func (p *Program) CountRequest() (q CountRequest, ok bool) {
	if len(p.Commands) != 1 || len(p.Commands[0]) != 3 || !is(p.Commands[0][0], countName) {
		return q, false
	}
	waited, ok := parseInt(p.Commands[0][2])
	return CountRequest{time.Duration(waited), is(p.Commands[0][1], countFew)}, ok
}

// keysInPassing take about a twentieth of a second to count.
const keysInPassing = 200_000

// CountKeys counts users' keys. As in Valkey, one that is overdue counts until it is deleted.
func CountKeys(sn *store.Snapshot, inPassing bool) (c keycount.Count, err error) {
	tooMany := func() bool { return inPassing && c.Keys > keysInPassing }
	count := func(n *int64, space store.Space, from, to []byte, prefixBytes int) {
		if err == nil && !tooMany() {
			err = sn.EachKey(space, from, to, func(slot topology.Slot, key []byte) bool {
				if !partition.Hidden(slot, key[prefixBytes:]) {
					*n++
				}
				return !tooMany()
			})
		}
	}
	count(&c.Keys, store.Records, nil, nil, hashBytes)
	count(&c.Keys, store.History, nil, nil, hashBytes)
	count(&c.Expiring, store.Members, appendID(nil, 0), appendTombstoneKey(nil, nil), deadlineBytes)
	if err == nil && tooMany() {
		err = keycount.ErrTooMany
	}
	return c, err
}
