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

	"github.com/homestead-db/homestead/internal/redis/command"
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
	sections := []struct {
		name   string
		fields resp.Fields
	}{
		{"Server", resp.Fields{
			"redis_version", compatibleVersion, "server_name", "homestead", "homestead_version", s.options.Version,
			"redis_mode", "cluster", "region", s.options.Cluster.Regions[s.options.Self.Region], "node", s.options.Self.Name,
			"process_id", os.Getpid(), "tcp_port", port, "uptime_in_seconds", int(time.Since(s.started).Seconds()),
		}},
		{"Clients", resp.Fields{
			"connected_clients", stats.Connections, "maxclients", s.seats(),
			"blocked_clients", s.blocked.Len(), "client_buffered_bytes", stats.BufferedBytes,
		}},
		{"Persistence", resp.Fields{"loading", loading}},
		{"Stats", resp.Fields{
			"total_connections_received", stats.Accepted, "total_commands_processed", stats.Commands,
			"rejected_connections", stats.Rejected, "evicted_clients", stats.Dropped,
			"acl_access_denied_auth", stats.AuthFailures, "tryagain_replies", stats.Refused, "unknown_replies", stats.Unknown,
		}},
		{"Replication", resp.Fields{"role", "master", "connected_slaves", 0}},
		{"Cluster", resp.Fields{
			"cluster_enabled", 1, "cluster_fingerprint", fmt.Sprintf("%.8x", sha256.Sum256([]byte(s.options.Cluster.ID))),
			"regions", strings.Join(s.options.Cluster.Regions, ","),
		}},
		{"Keyspace", nil},
	}
	var out []byte
	for _, section := range sections {
		selects := func(word []byte) bool {
			return slices.Contains([]string{strings.ToLower(section.name), "all", "default", "everything"}, lower(word))
		}
		if len(wanted) > 0 && !slices.ContainsFunc(wanted, selects) {
			continue
		}
		if section.name == "Keyspace" {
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
