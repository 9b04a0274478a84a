package outbox

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/event"
)

// This file has what the catalogs and events say of restores' fences.

const errFenceUsage Refusal = "ERR HS.FENCE takes nothing, ON version, OFF [version], or LEFTOVERS"

const errSplitting Refusal = "ERR the shards are being split, and a whole restore must wait for that: see `homestead shards`"

// Fence carries out HS.FENCE, as Run does HS.FEED. Without words, it replies with the fence's state and version.
func (a Admin) Fence(words [][]byte) (reply []byte, _ error) {
	if len(words) == 0 {
		g, err := a.master(call.StrongRead, event.ReadCatalog, nil)
		return resp.AppendInt(resp.AppendBulkString(resp.AppendArray(nil, 2), g.Fence.String()), int64(g.Version)), err
	}
	op := map[string]event.Op{"on": event.Raise, "off": event.Lift}[strings.ToLower(string(words[0]))]
	if _, malformed := strconv.ParseUint(string(words[len(words)-1]), 10, 64); op == "" || len(words) > 2 || malformed != nil && (op == event.Raise || len(words) > 1) {
		return nil, errFenceUsage
	}
	if op == event.Raise && len(a.Cluster.Map().Shards()) < a.Cluster.ShardCount() {
		return nil, errSplitting
	} else if len(words) == 1 {
		return resp.AppendSimple(nil, "OK"), a.giveUpRestore()
	}
	return resp.AppendSimple(nil, "OK"), a.setFence(op, words[1])
}

func (a Admin) setFence(op event.Op, version []byte) error {
	g, err := a.master(call.Write, op, version)
	if err != nil {
		return err
	}
	return halfDone(a.publish(&g))
}

// giveUpRestore also deletes its note, which would make every later backup look unfinished.
func (a Admin) giveUpRestore() error {
	if g, err := a.master(call.StrongRead, event.ReadCatalog, nil); err != nil || g.Fence == event.NeverRaised {
		return err
	} else if err := a.setFence(event.Lift, nil); err != nil {
		return err
	}
	key := []byte(event.RestoreKey)
	_, err := a.all([]*call.Call{newCall(call.Write, key, command.Program{Commands: [][][]byte{{[]byte("del"), key}}})})
	return halfDone(err)
}

// FencedLanes returns the regions whose lanes refuse clients, as of their last applied entries.
func (r *Relay) FencedLanes() (fenced topology.RegionSet, known bool) {
	for id := range r.cluster.Regions {
		if r.catalogs[id].Fence == event.Raised {
			fenced = fenced.With(topology.Region(id))
		}
	}
	return fenced, r.known
}

// fenceStands reports whether the shard has had a fence that some lane has yet to lift.
func (r *Relay) fenceStands() bool {
	latest := r.feeds()
	if latest.Fence != event.Lifted {
		return latest.Fence == event.Raised
	}
	for id := range r.lanes().All {
		if r.catalogs[id].Version < latest.Version {
			return true
		}
	}
	return false
}

// fences are a shard's fenced partitions. A courier finds them with its first scan, and hears of the rest.
type fences struct {
	known bool
	since map[string]time.Duration
}

// lifted is in the place of a time, for a partition that the scan may yet find.
const lifted = -1

func (f *fences) hear(name string, up bool, now time.Duration) {
	if f.since == nil {
		f.since = map[string]time.Duration{}
	}
	switch {
	case up:
		f.since[name] = now
	case f.known:
		delete(f.since, name)
	default:
		f.since[name] = lifted
	}
}

func (f *fences) learn(found []string, now time.Duration) {
	for _, name := range found {
		if _, heard := f.since[name]; !heard {
			f.hear(name, true, now)
		}
	}
	maps.DeleteFunc(f.since, func(_ string, since time.Duration) bool { return since == lifted })
	f.known = true
}

func (c *courier) reportFences(s *Status) {
	fenced, _ := c.FencedLanes()
	s.Fenced = fenced != 0
	for _, name := range slices.Sorted(maps.Keys(c.fences.since)) {
		if since := c.fences.since[name]; since != lifted {
			s.Add(Status{FencedPartition: fmt.Sprintf("%.128s", name), FencedSeconds: (c.env.Now() - since).Seconds()})
		}
	}
}
