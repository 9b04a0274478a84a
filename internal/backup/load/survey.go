package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// surveyTime is how long a node may take to describe itself.
const surveyTime = 10 * time.Second

// A Part is a server that has some of the keys: the only one, a cluster's primary, or all of a Homestead.
type Part struct {
	Client *redis.Client
	// IDs name its history of writes. A server that shares none with an earlier one need not have that one's data.
	IDs []string
	// SlotsID is the one of them that changes whenever keys or slots move between a cluster's primaries.
	SlotsID string
	// Epoch is the latest that its cluster has given out, and OwnEpoch the one in which it got its slots. Each election takes
	// one, and so does a new primary for its first slot.
	Epoch, OwnEpoch int64
	// Offset is how far it has come in that history. It counts only if the part Replicates.
	Offset     int64
	Replicates bool
	// Predecessor is the ID of a history that it has gone on from, of which it has all up to PredecessorOffset.
	Predecessor       string
	PredecessorOffset int64
	// Memory is what a later run needs to know of the server, for Resume.
	Memory string
	// Version differs after any event that can change many keys without a notice, or hide some from a SCAN under way.
	Version string
	// StreamCalls differs after any command that can change a stream without groups, and of which the server sends no notice.
	StreamCalls string
	// Reaps says that it deletes the overdue keys that a SCAN meets. Otherwise it may count keys that it does not show.
	Reaps bool

	info    map[string]string
	modules []string
	name    string   // in its cluster
	slots   []string // as CLUSTER NODES lists them
	owns    [topology.Slots]bool
	clock   *Clock
}

// Serves reports whether a key belongs to the part.
func (p *Part) Serves(key []byte) bool {
	return p.slots == nil || p.owns[partition.Slot(partition.Of(key))]
}

// Survey returns the server's parts, and reads its clock. It waits while they cannot be trusted to have every write
// so far, and tells waiting why.
func (s *Server) Survey(ctx context.Context, waiting func(cause error)) (parts []*Part, err error) {
	err = Retry(ctx, func() (err error) {
		if parts, err = s.survey(ctx); passing(err) && ctx.Err() == nil {
			waiting(err)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Options.Addr, err)
	}
	for _, p := range parts {
		if lead := p.clock.Lead(parts[0].clock, 0); lead != 0 {
			return nil, fmt.Errorf("the clocks of %s and %s are %v apart, so it is unclear when their keys expire; set them right",
				p.Client.Options().Addr, parts[0].Client.Options().Addr, (time.Duration(lead) * time.Millisecond).Abs())
		}
	}
	s.clock.Store(parts[0].clock)
	return parts, nil
}

func (s *Server) survey(ctx context.Context) ([]*Part, error) {
	switch {
	case s.IsHomestead():
		p := &Part{}
		return []*Part{p}, s.atAnyNode(func(node *redis.Client) (err error) {
			ctx, cancel := context.WithTimeout(ctx, surveyTime)
			defer cancel()
			info := node.InfoMap(ctx, "cluster")
			if p.Version, err = info.Item("Cluster", "cluster_fingerprint"), info.Err(); err == nil && s.session != nil {
				err = s.session.identify(ctx, node, p)
			}
			if err == nil {
				p.clock, err = readClock(func() (int64, error) {
					values, err := Results(node.Do(ctx, Atomically([]byte(rand.Text()), nil, dateCommand())...), 1)
					return reply{values}.at(0).number(), err
				})
			}
			return err
		})
	case s.cluster != nil:
		return s.primaries(ctx)
	}
	p, err := describe(ctx, s.seed, false)
	if err == nil && p.info["role"] == "slave" {
		err = s.awaitPrimary(ctx, p)
	} else if err == nil {
		err = s.successors.requirePrimary(ctx, s.seed, s.Options, p.info)
	}
	if err != nil {
		return nil, s.successors.doubt(err)
	}
	p.Memory = s.successors.memory()
	return []*Part{p}, nil
}

// Resume has each later Survey ask whether a Homestead has kept its data, or what has become of another server's
// replicas. It takes the Memory of an earlier run's part, if any.
func (s *Server) Resume(memory string) {
	if s.IsHomestead() {
		s.session = &session{token: memory}
	} else {
		_ = json.Unmarshal([]byte(memory), &s.successors) // or else it knows of none
	}
}

// calls returns a text that changes whenever a server runs one of some commands, and is empty if it never has.
func calls(info map[string]string, commands ...string) (text string) {
	for _, name := range commands {
		if count, _, _ := strings.Cut(info["cmdstat_"+name], ","); count != "calls=0" {
			text += count
		}
	}
	return text
}

// notePredecessor takes it from the INFO of the part, or of its primary. A snapshot has one too.
func (p *Part) notePredecessor(info map[string]string) {
	if next, _ := strconv.ParseInt(info["second_repl_offset"], 10, 64); next > 0 {
		p.Predecessor, p.PredecessorOffset = p.historyID(info["master_replid2"]), next-1
	}
}

// historyID names a history along with the part's slots, as no offset shows that it has the keys of one that came later.
func (p *Part) historyID(history string) string { return history + strings.Join(p.slots, " ") }

func describe(ctx context.Context, node *redis.Client, inCluster bool) (p *Part, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	p = &Part{Client: node, info: map[string]string{}}
	pipe := node.Pipeline()
	texts := []*redis.StringCmd{pipe.Info(ctx), pipe.Info(ctx, "commandstats")}
	members := new(redis.StringCmd)
	if inCluster {
		texts, members = append(texts, pipe.ClusterInfo(ctx)), pipe.ClusterNodes(ctx)
	}
	if _, err := pipe.Exec(ctx); err != nil {
		return nil, err
	}
	for _, text := range texts {
		addFields(p.info, text.Val())
	}
	p.modules = modulesIn(texts[0].Val())
	for line := range strings.Lines(members.Val()) {
		const flags, firstSlot = 2, 8
		if words := strings.Fields(line); len(words) >= firstSlot && strings.Contains(words[flags], "myself,master") {
			p.name, p.slots = words[0], words[firstSlot:]
		}
	}
	for _, word := range p.slots {
		var first, last uint
		n, _ := fmt.Sscanf(word, "%d-%d", &first, &last)
		for slot := first; n > 0 && slot <= min(max(first, last), topology.Slots-1); slot++ {
			p.owns[slot] = true
		}
	}
	if p.info["loading"] == "1" || p.info["async_loading"] == "1" {
		return nil, errors.New("it is loading its data")
	}
	if history := p.info["master_replid"]; strings.Trim(history, "0") != "" {
		p.IDs = []string{history, p.historyID(history)}
	}
	if p.info["role"] == "master" { // whose history gets a new name with its first replica, and an hour after its last
		p.IDs = append(p.IDs, fmt.Sprintln(p.info["run_id"], calls(p.info, "slaveof", "replicaof", "failover"), p.info["cluster_my_epoch"]))
	}
	p.Offset, _ = strconv.ParseInt(p.info["master_repl_offset"], 10, 64) // which the server wrote
	p.Replicates = p.info["repl_backlog_active"] == "1"
	p.notePredecessor(p.info)
	p.Version = fmt.Sprintln(p.info["run_id"], p.info["master_replid"], calls(p.info, "swapdb"), p.info["cluster_my_epoch"], p.slots)
	if inCluster { // as keys may have left and come back, with no trace in the slots
		p.SlotsID = fmt.Sprintln(p.info["run_id"], p.info["cluster_my_epoch"], p.slots, calls(p.info, "migrate"))
		p.Version, p.IDs = p.Version+p.SlotsID, append(p.IDs, p.SlotsID)
		p.Epoch, _ = strconv.ParseInt(p.info["cluster_current_epoch"], 10, 64)
		p.OwnEpoch, _ = strconv.ParseInt(p.info["cluster_my_epoch"], 10, 64)
	}
	p.StreamCalls = fmt.Sprintln(calls(p.info, "xgroup", "xgroup|create"), calls(p.info, "xsetid"))
	p.Reaps = p.info["role"] == "master" && p.info["paused_actions"] == "none"
	p.clock, err = readClock(func() (int64, error) {
		now, err := node.Time(ctx).Result()
		return now.UnixMilli(), err
	})
	return p, err
}

// primaries returns those of a cluster that have slots. It waits for no other node, since any may be dead.
func (s *Server) primaries(ctx context.Context) (parts []*Part, err error) {
	var mu sync.Mutex
	var nodes []*redis.Client
	err = s.cluster.ForEachMaster(ctx, func(_ context.Context, node *redis.Client) error {
		mu.Lock()
		defer mu.Unlock()
		nodes = append(nodes, node)
		return nil
	})
	type answer struct {
		*Part
		err error
	}
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			p, err := describe(ctx, node, true)
			if err != nil {
				err = fmt.Errorf("its node %s: %w", node.Options().Addr, err)
			}
			answers <- answer{p, err}
		}()
	}
	for range nodes {
		if a := <-answers; a.err != nil {
			err = a.err
		} else if len(a.slots) > 0 && a.info["cluster_state"] == "ok" {
			if parts = append(parts, a.Part); complete(parts) {
				slices.SortFunc(parts, func(a, b *Part) int { return strings.Compare(a.Version, b.Version) })
				return parts, nil
			}
		}
	}
	return nil, cmp.Or(err, errors.New("its cluster is down, or its nodes disagree on who has the slots"))
}

// complete reports whether some primaries have each of their cluster's slots once, and both ends of every migration.
func complete(parts []*Part) bool {
	var owned [topology.Slots]bool
	total := 0
	for _, p := range parts {
		for _, word := range p.slots {
			if _, to, migrates := strings.Cut(strings.TrimSuffix(word, "]"), "->-"); migrates {
				if !slices.ContainsFunc(parts, func(other *Part) bool { return other.name == to }) {
					return false
				}
			}
		}
		for slot := range owned {
			if p.owns[slot] && owned[slot] {
				return false
			} else if p.owns[slot] {
				owned[slot], total = true, total+1
			}
		}
	}
	return !slices.ContainsFunc(parts, func(p *Part) bool { return p.info["cluster_slots_assigned"] != strconv.Itoa(total) })
}
