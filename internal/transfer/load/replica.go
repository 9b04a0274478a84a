package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"syscall"

	"github.com/redis/go-redis/v9"
)

// A position is how far a server has come in some history of writes.
type position struct {
	history string
	offset  int64
	// primary is the address of a replica's.
	primary string
	info    map[string]string
}

func positionOf(ctx context.Context, node *redis.Client) (p position, err error) {
	sections, err := node.InfoMap(ctx, "replication").Result()
	info := sections["Replication"]
	p.history, p.info = info["master_replid"], info
	p.offset, _ = strconv.ParseInt(info["master_repl_offset"], 10, 64) // which the server wrote
	if err != nil || info["role"] == "master" {
		return p, err
	}
	if p.primary = net.JoinHostPort(info["master_host"], info["master_port"]); info["master_link_status"] != "up" {
		return p, fmt.Errorf("it is a replica, and is not in sync with its primary, %s", p.primary)
	}
	return p, nil
}

// awaitPrimary returns once a replica has all that its primary has now. Only the primary can
// tell what that is, as a link that has stalled counts as up for a minute.
func (s *Server) awaitPrimary(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	goal, err := positionOf(ctx, s.seed)
	for err == nil && goal.primary != "" {
		o := s.Options
		o.Addr = goal.primary
		primary := redis.NewClient(&o)
		goal, err = positionOf(ctx, primary)
		if err = errors.Join(err, primary.Close()); err != nil {
			return fmt.Errorf("it is a replica, and only its primary, %s, can tell whether it has every write: %w", o.Addr, err)
		}
	}
	if err == nil {
		err = s.requireNoSuccessor(ctx, goal.info)
	}
	for err == nil {
		var now position
		if now, err = positionOf(ctx, s.seed); err == nil && now.history == goal.history && now.offset >= goal.offset {
			return nil
		} else if Pause(ctx, leastPause) != nil {
			return errors.New("it is a replica, and lags behind its primary")
		}
	}
	return err
}

// requireNoSuccessor asks the replicas that a primary has lost. Sentinel may promote one at any time, and tells the primary only later.
func (s *Server) requireNoSuccessor(ctx context.Context, info map[string]string) error {
	const silentSeconds = 3 // as a link that has stalled is listed for a minute
	linked := map[string]bool{}
	for i := 0; info[fmt.Sprint("slave", i)] != ""; i++ {
		replica, _ := url.ParseQuery(strings.ReplaceAll(info[fmt.Sprint("slave", i)], ",", "&")) // which the server wrote
		if replica.Get("port") == "0" {                                                          // a client that fetches a snapshot, such as redis-cli --rdb
			continue
		}
		addr := net.JoinHostPort(replica.Get("ip"), replica.Get("port"))
		lag, _ := strconv.Atoi(replica.Get("lag"))
		linked[addr] = replica.Get("state") != "online" || lag < silentSeconds
		s.replicas.Store(addr, nil)
	}
	for addr := range s.replicas.Range {
		o := s.Options
		if o.Addr = addr.(string); linked[o.Addr] {
			continue
		} else if err := requireUnpromoted(ctx, o, info["master_replid"]); err != nil {
			return err
		}
	}
	return nil
}

// requireUnpromoted fails if a replica has gone on from its primary's history, or is cut off and so may have.
func requireUnpromoted(ctx context.Context, o redis.Options, history string) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTime/2)
	defer cancel()
	node := redis.NewClient(&o)
	defer func() { _ = node.Close() }()
	info := node.InfoMap(ctx, "replication")
	if err := info.Err(); err != nil && !errors.Is(err, syscall.ECONNREFUSED) && !errors.As(err, new(redis.Error)) {
		return fmt.Errorf("its replica %s is out of reach, and may have become a primary; if it has not, run the same command again: %w", o.Addr, err)
	} else if info.Item("Replication", "master_replid2") == history {
		return fmt.Errorf("its replica %s has become a primary, or follows a new one, which may be taking the writes", o.Addr)
	}
	return nil
}
