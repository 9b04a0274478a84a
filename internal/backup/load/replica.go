package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"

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
	text, err := node.Info(ctx).Result()
	info := map[string]string{}
	addFields(info, text)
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
func (s *Server) awaitPrimary(ctx context.Context, p *Part) error {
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
		err = s.successors.requireNone(ctx, s.Options, goal.info)
	}
	if goal.history == p.info["master_replid"] { // A replica that has copied it whole does not know where that began.
		p.notePredecessor(goal.info)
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
