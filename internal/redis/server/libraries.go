package server

import (
	"slices"
	"strings"
)

// Stock libraries, by the names that they give themselves, and by what they do behind their callers' backs.
var (
	// pipelineResenders send a whole pipeline again if its connection ends.
	pipelineResenders = []string{"go-redis", "redis-py"}
	// multiplexers match replies to requests one by one, and resend none that was answered.
	multiplexers = []string{"ioredis", "node-redis", "rueidis", "Glide"}
	// onNodeJS discard the replies that they have yet to read, if a write meets a reset.
	onNodeJS = []string{"ioredis", "node-redis"}
	// closeTogether may close all their connections when one fails, and then go on with a transaction without its WATCH.
	closeTogether = []string{"redis-py"}
	// keepToOneSlot split or reject a command on several slots themselves. See needsSoleNode.
	keepToOneSlot = []string{"rueidis", "jedis", "Lettuce", "Glide"}
)

// kin returns the name of the connection's library, or of the one that it is a fork of.
func (id *identity) kin() string {
	switch {
	case id.library == "valkey":
		return "rueidis"
	case strings.HasPrefix(id.library, "valkey-py"):
		return "redis-py"
	case strings.HasPrefix(id.library, "iovalkey"), strings.HasPrefix(id.name, "ioredis-cluster("): // with which it asks for the map
		return "ioredis"
	}
	return id.library
}

func (c *conn) uses(libraries ...string) bool {
	name := c.identity.Load().kin()
	return slices.ContainsFunc(libraries, func(library string) bool { return strings.HasPrefix(name, library) })
}
