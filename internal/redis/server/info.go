package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/activity"
	"github.com/homestead-db/homestead/internal/redis/slotmap"
)

// info runs INFO [section ...].
func (c *conn) info(wanted [][]byte) error {
	s := c.server
	stats, hub := s.Stats(), s.hub.Stats()
	_, port := slotmap.Split(s.options.Self.ClientAddr)
	loading := 0
	if s.options.Closed != "" {
		loading = 1
	}
	heap, resident := activity.Memory()
	user, system := activity.ProcessorTime()
	sections := []struct {
		name   string
		fields resp.Fields
	}{
		{"Server", resp.Fields{
			"redis_version", compatibleVersion, "server_name", "homestead", "homestead_version", s.options.Version,
			"redis_mode", "cluster", "region", s.options.Cluster.Regions[s.options.Self.Region], "node", s.options.Self.Name,
			"arch_bits", strconv.IntSize, "process_id", os.Getpid(), "tcp_port", port, "uptime_in_seconds", int(time.Since(s.started).Seconds()),
		}},
		{"Clients", resp.Fields{
			"connected_clients", stats.Connections, "maxclients", s.seats(),
			"blocked_clients", s.blocked.Len(), "pubsub_clients", hub.Subscribers, "client_buffered_bytes", stats.BufferedBytes,
		}},
		{"Memory", resp.Fields{
			"used_memory", heap, "used_memory_human", humanSize(heap), "used_memory_rss", resident, "used_memory_rss_human", humanSize(resident),
			"maxmemory", 0, "maxmemory_policy", "noeviction",
		}},
		{"Persistence", resp.Fields{"loading", loading}},
		{"Stats", resp.Fields{
			"total_connections_received", stats.Accepted, "total_commands_processed", stats.Commands, "instantaneous_ops_per_sec", s.commandsPerSecond.Load(),
			"rejected_connections", stats.Rejected, "evicted_clients", stats.Dropped,
			"acl_access_denied_auth", stats.AuthFailures, "tryagain_replies", stats.Refused, "unknown_replies", stats.Unknown,
			"pubsub_channels", hub.Channels, "pubsub_patterns", hub.Patterns, "pubsubshard_channels", hub.ShardChannels, "pubsub_closed_clients", hub.Lost,
		}},
		{"Replication", resp.Fields{"role", "master", "connected_slaves", 0}},
		{"CPU", resp.Fields{"used_cpu_sys", fmt.Sprintf("%.6f", system.Seconds()), "used_cpu_user", fmt.Sprintf("%.6f", user.Seconds())}},
		{"Commandstats", nil},
		{"Cluster", resp.Fields{
			"cluster_enabled", 1, "cluster_fingerprint", fmt.Sprintf("%.8x", sha256.Sum256([]byte(s.options.Cluster.ID))),
			"regions", strings.Join(s.regionNames(), ","), "cluster_format", max(s.format(), wire.Floor),
		}},
		{"Keyspace", nil},
		{"Serving", nil},
	}
	var out []byte
	for _, section := range sections {
		byDefault := section.name != "Commandstats" && section.name != "Serving"
		selects := func(word []byte) bool {
			all := is(word, "all") || is(word, "everything")
			return is(word, strings.ToLower(section.name)) || all && section.name != "Serving" || byDefault && is(word, "default")
		}
		if (len(wanted) > 0 || !byDefault) && !slices.ContainsFunc(wanted, selects) {
			continue
		}
		switch section.name {
		case "Commandstats":
			section.fields = c.commandStats()
		case "Serving":
			section.fields = c.servingSection()
		case "Keyspace":
			var err error
			if section.fields, err = c.keyspaceSection(slices.ContainsFunc(wanted, func(word []byte) bool { return is(word, "keyspace") })); err != nil {
				return err
			}
		}
		if len(out) > 0 {
			out = append(out, "\r\n"...)
		}
		out = appendInfoLines(fmt.Appendf(out, "# %s\r\n", section.name), section.fields)
	}
	return c.replyWith(resp.Text(out))
}

func (s *Server) format() wire.Version {
	if s.options.Format == nil {
		return wire.Newest
	}
	return s.options.Format()
}

// errFormatUnknown is what a gateway or an empty node says in its first moments, where any other error would pass for final.
var errFormatUnknown error = refusal(tryAgain + "the process has yet to hear which format the cluster writes")

// needFormat8 returns a request's error for an earlier format, if it applies.
func (s *Server) needFormat8(earlier error) error {
	switch format := s.format(); {
	case format == 0:
		return errFormatUnknown
	case format < 8:
		return earlier
	}
	return nil
}

// servingSection may take a second, so it is given only by name.
func (c *conn) servingSection() resp.Fields {
	var locally, anywhere bool
	c.block(func() { locally, anywhere = c.server.options.Backend.Serving() })
	c.input.Excuse(c.now)
	digit := map[bool]int{true: 1}
	return resp.Fields{"serving", digit[locally], "serving_anywhere", digit[anywhere]}
}

func (c *conn) commandStats() (fields resp.Fields) {
	c.server.activity.Take(&c.work.tally, c.id)
	for name, n := range c.server.activity.Commands() {
		fields = append(fields, "cmdstat_"+name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f", n.Calls, n.Micros, float64(n.Micros)/float64(n.Calls)))
	}
	return fields
}

func humanSize(bytes uint64) string { return fmt.Sprintf("%.2fM", float64(bytes)/(1<<20)) }

func appendInfoLines(out []byte, lines resp.Fields) []byte {
	for line := range slices.Chunk(lines, 2) {
		out = fmt.Appendf(out, "%s:%v\r\n", line[0], line[1])
	}
	return out
}

// config runs CONFIG GET, for the settings that stock tools ask about.
func (c *conn) config(args [][]byte) error {
	if !is(args[1], "get") || len(args) < 3 {
		return unsupportedSubcommand(args, "only GET")
	}
	limits := &c.server.limits
	var found resp.Fields
	for _, setting := range [][2]string{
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
	} {
		matches := func(pattern []byte) bool {
			ok, _ := path.Match(lower(pattern), setting[0]) // a bad pattern matches nothing
			return ok
		}
		if slices.ContainsFunc(args[2:], matches) {
			found = append(found, setting[0], setting[1])
		}
	}
	return c.replyWith(found)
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
