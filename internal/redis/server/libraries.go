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
	// trustRedirects count on MOVED and CROSSSLOT to keep a key's requests on one connection. See soleSlotsView.
	trustRedirects = []string{"go-redis", "ioredis", "node-redis", "redis-py"}
)

func (c *conn) uses(libraries ...string) bool {
	name := c.identity.Load().library
	return slices.ContainsFunc(libraries, func(library string) bool { return strings.HasPrefix(name, library) })
}
