package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/redis/activity"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/info"
	"github.com/homestead-db/homestead/internal/redis/resp"
	"github.com/homestead-db/homestead/internal/redis/slotmap"
)

// info runs INFO [section ...].
func (c *conn) info(wanted [][]byte) error {
	s := c.server
	stats := s.Stats()
	_, port := slotmap.Split(s.options.Self.ClientAddr)
	loading := 0
	if s.options.Closed != "" {
		loading = 1
	}
	text, err := info.Text([]info.Section{
		{Name: "Server", Fields: resp.Fields{
			"redis_version", compatibleVersion, "server_name", "homestead", "homestead_version", s.options.Version,
			"redis_mode", "cluster", "region", s.options.Cluster.Regions[s.options.Self.Region], "node", s.options.Self.Name,
			"process_id", os.Getpid(), "tcp_port", port, "uptime_in_seconds", int(time.Since(s.started).Seconds()),
		}},
		{Name: "Clients", Fields: resp.Fields{
			"connected_clients", stats.Connections, "maxclients", s.seats(),
			"blocked_clients", s.blocked.Len(), "client_buffered_bytes", stats.BufferedBytes,
		}},
		info.Memory(),
		{Name: "Persistence", Fields: resp.Fields{"loading", loading}},
		{Name: "Stats", Fields: resp.Fields{
			"total_connections_received", stats.Accepted, "total_commands_processed", stats.Commands, "instantaneous_ops_per_sec", s.commandsPerSecond.Load(),
			"rejected_connections", stats.Rejected, "evicted_clients", stats.Dropped,
			"acl_access_denied_auth", stats.AuthFailures, "tryagain_replies", stats.Refused, "unknown_replies", stats.Unknown,
		}},
		{Name: "Replication", Fields: resp.Fields{"role", "master", "connected_slaves", 0}},
		info.CPU(),
		{Name: "Commandstats", Compute: c.commandStats, Optional: true},
		{Name: "Cluster", Fields: resp.Fields{
			"cluster_enabled", 1, "cluster_fingerprint", fmt.Sprintf("%.8x", sha256.Sum256([]byte(s.options.Cluster.ID))),
			"regions", strings.Join(s.regionNames(), ","),
		}},
		{Name: "Keyspace", Compute: c.keyspaceSection},
	}, lowerAll(wanted))
	if err != nil {
		return err
	}
	return c.replyWith(text)
}

func (c *conn) commandStats(bool) (fields resp.Fields, _ error) {
	c.server.activity.Take(&c.work.tally, c.id)
	for name, n := range c.server.activity.Commands() {
		fields = append(fields, "cmdstat_"+name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f", n.Calls, n.Micros, float64(n.Micros)/float64(n.Calls)))
	}
	return fields, nil
}

func lowerAll(words [][]byte) (lowered []string) {
	for _, word := range words {
		lowered = append(lowered, lower(word))
	}
	return lowered
}

// config runs CONFIG GET, for the settings that stock tools ask about.
func (c *conn) config(args [][]byte) error {
	if !is(args[1], "get") || len(args) < 3 {
		return unsupportedSubcommand(args, "only GET")
	}
	limits := &c.server.limits
	return c.replyWith(info.Matching([][2]string{
		{"appendfsync", "always"},
		{"appendonly", "yes"},
		{"cluster-enabled", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.Itoa(c.server.seats())},
		{"maxmemory", "0"},
		{"maxmemory-policy", "noeviction"},
		{"proto-max-bulk-len", strconv.Itoa(limits.request.Bytes)},
		{"save", ""},
		{"slowlog-log-slower-than", strconv.FormatInt(activity.SlowRead.Microseconds(), 10)},
		{"slowlog-max-len", strconv.Itoa(activity.SlowEntries)},
		{"timeout", "0"},
	}, lowerAll(args[2:])))
}

// command runs COMMAND.
func (c *conn) command(args [][]byte) error {
	reply, err := command.Describe(args)
	if errors.Is(err, command.ErrUnknownSubcommand) {
		return unsupportedSubcommand(args, "COUNT, DOCS, GETKEYS, INFO and LIST")
	} else if err != nil {
		return err
	}
	return c.replyWith(reply)
}
