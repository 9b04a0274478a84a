package market

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// Group is the name of the consumers' group.
const Group = "copy"

// A Consumer reads one of a feed's streams into a copy. It says what to send, wherever its driver sends that.
type Consumer struct {
	Key  string
	Copy Copy

	version int
	// synced says that it has no pending entries that it does not know of.
	synced bool
	read   []string
}

// Next returns the command to send.
func (c *Consumer) Next() []string {
	if len(c.read) > 0 {
		return append([]string{"XACK", c.Key, Group}, c.read...)
	}
	return []string{"XREADGROUP", "GROUP", Group, "only", "COUNT", "500", "STREAMS", c.Key, map[bool]string{true: ">", false: "0"}[c.synced]}
}

// Fail says that the command may or may not have run.
func (c *Consumer) Fail() { c.synced = false }

// Take takes its reply. An error says how the feed has broken a promise.
func (c *Consumer) Take(reply resp.Value) error {
	if reply.IsError() {
		return fmt.Errorf("reading %s gave %s", c.Key, reply.Bytes)
	} else if len(c.read) > 0 {
		c.read = nil
		return nil
	}
	stream := reply.Next()
	stream.Next()
	for entry := range stream.Next().Elements() {
		id, fields := string(entry.Next().Bytes), Strings(entry.Next())
		version, _ := strconv.Atoi(field(fields, "version"))
		if version > c.version+1 && c.synced { // a read that it had given up on has run after all
			c.synced = false
			return nil
		} else if version > c.version+1 {
			return fmt.Errorf("%s goes from version %d to %d", c.Key, c.version, version)
		} else if c.read = append(c.read, id); version <= c.version {
			continue
		}
		c.version = version
		if err := c.Apply(fields); err != nil {
			return err
		}
	}
	c.synced = c.synced || len(c.read) == 0
	return nil
}

// Apply takes an entry. It also checks that a count of transfers takes every value in turn, since a later value would hide a lost one.
func (c *Consumer) Apply(fields []string) error {
	if key := field(fields, "key"); strings.HasPrefix(key, countKey) && c.Copy[key] != nil {
		last, _ := strconv.Atoi(c.Copy[key].Text)
		if next, _ := strconv.Atoi(field(fields, "value")); next != last+1 && next != last { // which a snapshot repeats
			return fmt.Errorf("in the feed, %s goes from %d to %d", key, last, next)
		}
	}
	return c.Copy.Apply(fields)
}
