package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/redis/go-redis/v9"
)

// successors are the replicas of a standalone primary. Sentinel may promote one at any time, and tells the primary
// only later. So the primary counts as one only while each that it has had is accounted for.
type successors struct {
	mu sync.Mutex
	// Seen has, for each address, the run_id of the primary that last listed it, or else one of the words below.
	Seen map[string]string
	// Accounted is the primary's count of syncs when it last had a replica, or when the operator excused those that it had lost.
	Accounted string
	// excusing says that the operator does so now.
	excusing bool
	// suspected says that the last look at the replicas found one that is not accounted for.
	suspected bool
}

const excused, promoted = "excused", "promoted"

// A Doubt says why a standalone server may not be the primary, or in sync with it. Memory is as a Part's.
type Doubt struct {
	error
	Memory string
	// OfReplica says that one has been promoted, or may have been. Only Memory would tell a later run.
	OfReplica bool
}

// Unwrap returns the cause.
func (d Doubt) Unwrap() error { return d.error }

// AcceptLostReplicas has the next Survey pass over those that the primary has lost by then.
func (s *Server) AcceptLostReplicas() { s.successors.excusing = true }

func (s *successors) memory() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	text, _ := json.Marshal(s) // which has only strings
	return string(text)
}

func (s *successors) doubt(cause error) Doubt {
	memory := s.memory()
	s.mu.Lock()
	defer s.mu.Unlock()
	return Doubt{cause, memory, s.suspected}
}

// requirePrimary fails if a server that says in its INFO that it is a primary may have been replaced.
func (s *successors) requirePrimary(ctx context.Context, node *redis.Client, o redis.Options, info map[string]string) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	if err := s.requireSettled(info); err != nil {
		return err
	} else if err := s.requireNone(ctx, o, info); err != nil {
		return err
	}
	return s.requireNoneUnseen(ctx, node, info)
}

// requireNone takes a primary's INFO, and the options with which to reach its replicas.
func (s *successors) requireNone(ctx context.Context, o redis.Options, primary map[string]string) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Seen == nil {
		s.Seen = map[string]string{}
	}
	syncs, linked := primary["run_id"]+calls(primary, "psync"), map[string]bool{}
	for addr, heard := range listedReplicas(primary) {
		if linked[addr], s.Accounted = heard, syncs; heard || s.Seen[addr] != excused && s.Seen[addr] != promoted {
			s.Seen[addr] = primary["run_id"]
		}
	}
	for addr, listedBy := range s.Seen {
		switch o.Addr = addr; {
		case linked[addr] || listedBy == excused || err != nil:
		case s.excusing:
			s.Seen[addr] = excused
		default:
			err = s.requireUnpromoted(ctx, o, primary)
		}
	}
	if s.excusing {
		s.Accounted, s.excusing = syncs, false
	}
	s.suspected = err != nil
	return withAdvice(err)
}

// requireNoneUnseen fails if a primary has no replica, and may have had one that was never seen.
func (s *successors) requireNoneUnseen(ctx context.Context, node *redis.Client, primary map[string]string) error {
	s.mu.Lock()
	accounted := s.Accounted == primary["run_id"]+calls(primary, "psync")
	s.mu.Unlock()
	switch {
	case accounted:
	case calls(primary, "psync") != "" && primary["repl_backlog_active"] == "1": // which lasts for an hour
		return withAdvice(errors.New("it has lost its replicas, and one may have become a primary"))
	case calls(primary, "slaveof", "replicaof") == "" && cmp.Or(primary["pubsub_channels"], "0") != "0": // so it may have had one before it started
		const channel = "__sentinel__:hello"
		if watchers, err := node.PubSubNumSub(ctx, channel).Result(); err != nil {
			return withAdvice(errors.New("it has no replica, and PUBSUB NUMSUB does not tell whether a Sentinel may have promoted one: " + err.Error()))
		} else if watchers[channel] > 0 {
			return withAdvice(errors.New("it has no replica, and the Sentinel that watches it may have promoted one"))
		}
	}
	return nil
}

// requireSettled fails if a server has only just started, on stored data or with none, so that its Sentinels have yet to connect.
func (s *successors) requireSettled(primary map[string]string) error {
	const reconnectSeconds = 3
	s.mu.Lock()
	defer s.mu.Unlock()
	uptime, _ := strconv.Atoi(primary["uptime_in_seconds"]) // which the server wrote
	filledSince := primary["aof_enabled"] == "0" && primary["rdb_last_load_keys_loaded"] == "0" && primary["rdb_changes_since_last_save"] != "0"
	if s.Seen == nil && !s.excusing && !filledSince && primary["uptime_in_seconds"] != "" && uptime < reconnectSeconds {
		return errors.New("it has only just started")
	}
	return nil
}

func withAdvice(doubt error) error {
	if doubt == nil {
		return nil
	}
	return fmt.Errorf("%w; if it is still the only primary, run the command once with --accept-lost-replicas", doubt)
}

// listedReplicas returns a primary's by address, and whether it still hears from each.
func listedReplicas(primary map[string]string) map[string]bool {
	const silentSeconds = 3 // as a link that has stalled is listed for a minute
	listed := map[string]bool{}
	for i := 0; primary[fmt.Sprint("slave", i)] != ""; i++ {
		replica, _ := url.ParseQuery(strings.ReplaceAll(primary[fmt.Sprint("slave", i)], ",", "&")) // which the server wrote
		lag, _ := strconv.Atoi(replica.Get("lag"))
		if replica.Get("port") != "0" { // a client that fetches a snapshot, such as redis-cli --rdb
			listed[net.JoinHostPort(replica.Get("ip"), replica.Get("port"))] = replica.Get("state") != "online" || lag < silentSeconds
		}
	}
	return listed
}

// requireUnpromoted fails if a lost replica has gone on without its primary, or may have. One that has ended passes,
// unless it was seen to go on, or the primary has been away too.
func (s *successors) requireUnpromoted(ctx context.Context, o redis.Options, primary map[string]string) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTime/2)
	defer cancel()
	node := redis.NewClient(&o)
	defer func() { _ = node.Close() }()
	sections, err := node.InfoMap(ctx, "replication").Result()
	info, history := sections["Replication"], primary["master_replid"]
	switch {
	case err == nil && info["master_replid"] == history:
		s.Seen[o.Addr] = primary["run_id"]
	case s.Seen[o.Addr] == promoted || info["role"] == "master" || info["master_link_status"] == "up" || err == nil && info["master_replid2"] == history:
		s.Seen[o.Addr] = promoted
		return fmt.Errorf("its replica %s has become a primary, or follows a new one, which may be taking the writes", o.Addr)
	case errors.Is(err, syscall.ECONNREFUSED) && s.Seen[o.Addr] == primary["run_id"]:
	case err != nil:
		return fmt.Errorf("its replica %s is out of reach (%s), and may have become a primary", o.Addr, err.Error())
	}
	return nil
}
