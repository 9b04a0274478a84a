// Package load moves keys in and out of a running server over the Redis protocol, in pipelines that outlive
// the death of a node. The server is a Homestead cluster, or for reading also a Valkey or a Redis.
package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	// patience is how long commands are sent again while none of them gets through.
	patience = 2 * time.Minute
	// The pause before that doubles from one of these to the other.
	leastPause, longestPause = 20 * time.Millisecond, time.Second
	// bulkTimeout leaves a long pipeline time to cross a slow link.
	bulkTimeout = time.Minute
	// Workers pipelines at once keep a cluster busy across its round trips.
	Workers = 32
)

// A Server is a connection pool to one. It is safe for concurrent use.
type Server struct {
	// Options are those of the address that was given.
	Options redis.Options
	// Info is what INFO gave there.
	Info map[string]string

	seed    *redis.Client
	cluster *redis.ClusterClient // nil for a standalone server
	// nodes are the seed, and a Homestead's other nodes. Any of them answers for all keys.
	nodes []*redis.Client
	turn  atomic.Uint32
	clock atomic.Pointer[Clock]

	detour     detour
	session    *session
	successors successors
}

// Dial connects to a server, and to its peers if it is part of a cluster.
func Dial(ctx context.Context, o redis.Options) (*Server, error) {
	return DialWithin(ctx, o, bulkTimeout)
}

// DialWithin is Dial for requests that are sent again, perhaps to another node, once they have had no answer for some time.
func DialWithin(ctx context.Context, o redis.Options, timeout time.Duration) (*Server, error) {
	s, err := dialSeed(ctx, o, timeout)
	if err == nil {
		s.dialPeers(ctx)
	}
	return s, err
}

// DialAlone connects to one server only. A Homestead's node passes requests on.
func DialAlone(ctx context.Context, o redis.Options) (*Server, error) {
	return dialSeed(ctx, o, bulkTimeout)
}

func dialSeed(ctx context.Context, o redis.Options, timeout time.Duration) (*Server, error) {
	o.Protocol, o.MaxRetries, o.DialerRetries = 2, -1, 1
	o.ReadTimeout, o.WriteTimeout, o.PoolSize, o.ContextTimeoutEnabled = timeout, timeout, 2*Workers, true
	info, err := identify(ctx, o)
	if err != nil {
		return nil, err
	}
	s := &Server{Info: info}
	if s.IsHomestead() { // which slows a client of this name down, where it would refuse another
		o.ClientName = "patient"
	}
	s.Options, s.seed = o, redis.NewClient(new(o))
	s.nodes = []*redis.Client{s.seed}
	return s, nil
}

func (s *Server) dialPeers(ctx context.Context) {
	o := s.Options
	if s.IsHomestead() {
		s.findNodes(ctx)
	}
	if s.Info["cluster_enabled"] == "1" {
		var addrs []string // which it asks once all the nodes in its slot map are gone
		for _, node := range s.nodes[:min(len(s.nodes), 1+topology.CellSize)] {
			addrs = append(addrs, node.Options().Addr)
		}
		s.cluster = redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: addrs, Username: o.Username, Password: o.Password, TLSConfig: o.TLSConfig, ClientName: o.ClientName,
			Protocol: o.Protocol, MaxRetries: -1, DialerRetries: 1, ReadTimeout: o.ReadTimeout, WriteTimeout: o.WriteTimeout,
			PoolSize: o.PoolSize, ContextTimeoutEnabled: true, DisableRoutingPolicies: true,
			ClusterStateReloadInterval: time.Second, // as Homestead gives it no MOVED
			NewClient: func(node *redis.Options) *redis.Client {
				node.DB = o.DB // Valkey 9 has databases in a cluster too
				return redis.NewClient(node)
			},
		})
	}
	if s.IsHomestead() && !strings.HasSuffix(o.Addr, ":"+s.Info["tcp_port"]) { // so it may be a cluster port, where a node counts only its own keys
		s.turn.Store(1)
	}
}

func identify(ctx context.Context, o redis.Options) (map[string]string, error) {
	client, info := redis.NewClient(&o), map[string]string{}
	defer func() { _ = client.Close() }()
	for _, section := range []string{"server", "cluster"} {
		text, err := client.Info(ctx, section).Result()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", o.Addr, err)
		}
		addFields(info, text)
	}
	return info, nil
}

// Format returns the one that a Homestead writes in, or zero if it is of v0.7.0, or no Homestead.
func (s *Server) Format() int {
	format, _ := strconv.Atoi(s.Info["cluster_format"])
	return format
}

// addFields adds those of a reply to INFO.
func addFields(fields map[string]string, text string) {
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
}

// findNodes finds those that lead a shard in the seed's region. If that leaves no spare, it asks for the rest, which takes the admin right.
func (s *Server) findNodes(ctx context.Context) {
	add := func(addr string) {
		if o := s.Options; addr != "" && !slices.ContainsFunc(s.nodes, func(known *redis.Client) bool { return known.Options().Addr == addr }) {
			o.Addr = addr
			s.nodes = append(s.nodes, redis.NewClient(&o))
		}
	}
	layout := redis.NewClusterSlotsCmd(ctx, "HS.LAYOUT")
	_ = s.seed.Process(ctx, layout) // the seed alone will do
	for _, slots := range layout.Val() {
		for _, node := range slots.Nodes {
			add(node.Addr)
		}
	}
	var replicas struct {
		Nodes []struct{ Region, Addr string }
	}
	if len(s.nodes) <= 2 { // which may be two names for one
		text, _ := s.seed.Do(ctx, "HS.ADMIN", "REPLICAS").Text()
		_ = json.Unmarshal([]byte(text), &replicas) // likewise
	}
	for _, node := range replicas.Nodes {
		if node.Region == s.Info["region"] {
			add(node.Addr)
		}
	}
}

// IsHomestead reports whether the server is one.
func (s *Server) IsHomestead() bool { return s.Info["server_name"] == "homestead" }

// Close closes the connections.
func (s *Server) Close() (err error) {
	if s.cluster != nil {
		err = s.cluster.Close()
	}
	for _, node := range s.nodes {
		err = errors.Join(err, node.Close())
	}
	return err
}

// A Command is the words of one. The second is a key.
type Command = []any

// Run sends commands in a pipeline, and each again until it has an answer, which may be an error. So any of them may
// run twice, and in any order.
func (s *Server) Run(ctx context.Context, commands []Command) ([]*redis.Cmd, error) {
	replies, open := make([]*redis.Cmd, len(commands)), make([]int, len(commands))
	for i := range open {
		open[i] = i
	}
	var b backoff
	for len(open) > 0 {
		way := s.way()
		pipe := way.seed.Pipeline()
		if way.cluster != nil {
			pipe = way.cluster.Pipeline()
		}
		for _, i := range open {
			replies[i] = redis.NewCmd(ctx, commands[i]...)
			replies[i].SetFirstKeyPos(1)
			_ = pipe.Process(ctx, replies[i]) // which only queues it
		}
		way.detour.attempt(ctx, pipe)
		sent := len(open)
		if open = slices.DeleteFunc(open, func(i int) bool { return !passing(replies[i].Err()) }); len(open) == 0 {
			break
		} else if len(open) < sent {
			b = backoff{}
		}
		if way.cluster != nil {
			way.cluster.ReloadState(ctx)
		}
		if err := b.wait(ctx, replies[open[0]].Err()); err != nil {
			return nil, err
		} else if way == s {
			s.detour.note(replies[open[0]].Err(), b.since)
		}
	}
	return replies, nil
}

// Retry calls attempt until it succeeds, or fails in a way that will not pass.
func Retry(ctx context.Context, attempt func() error) error {
	for b := new(backoff); ; {
		err := attempt()
		if !passing(err) {
			return err
		}
		if err := b.wait(ctx, err); err != nil {
			return err
		}
	}
}

// A Refusal is an error that trying again will not change.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// RedisError marks it as an answer.
func (Refusal) RedisError() {}

// passing reports an error that is no answer, but a failure of the moment.
func passing(err error) bool {
	var reply redis.Error
	if !errors.As(err, &reply) {
		return err != nil
	} else if strings.Contains(reply.Error(), replyOutgrowsLink) {
		return false
	}
	return slices.ContainsFunc(
		[]string{"TRYAGAIN", "UNKNOWN ", "LOADING", "MOVED ", "ASK ", "CLUSTERDOWN", "MASTERDOWN", "BUSY ", "ERR max number of clients"},
		func(code string) bool { return strings.HasPrefix(reply.Error(), code) })
}

type backoff struct {
	since time.Time
	pause time.Duration
}

func (b *backoff) wait(ctx context.Context, cause error) error {
	if b.since.IsZero() {
		b.since = time.Now()
	} else if time.Since(b.since) > patience {
		return fmt.Errorf("no answer for %s: %w", patience, cause)
	}
	b.pause = min(max(2*b.pause, leastPause), longestPause)
	return Pause(ctx, b.pause)
}

// Atomically returns the HS.DO that runs commands in the partition of a key, with options.
func Atomically(key []byte, options []any, commands ...Command) Command {
	whole := append(append(Command{"HS.DO", key}, options...), "RUN")
	for _, c := range commands {
		whole = append(append(whole, len(c)), c...)
	}
	return whole
}
