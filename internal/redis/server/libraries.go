package server

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// keepToOneSlot split or reject a command on several slots themselves. See needsSoleNode.
var keepToOneSlot = []string{"rueidis", "jedis", "Lettuce", "Glide"}

// ioredisAside starts the names of the connections that ioredis keeps for itself, as to ask for the map.
const ioredisAside = "ioredis-cluster("

// noteOpening follows INFO. iovalkey and older releases of ioredis send no name, but check that a
// server is ready with this very word, before any command of their caller's.
func (c *conn) noteOpening(args [][]byte) {
	const openingRequests = 4 // with AUTH, SELECT and CLIENT SETNAME
	if len(args) == 1 && string(args[0]) == "info" && c.requests.Load()+c.work.ran <= openingRequests {
		id := *c.identity.Load()
		id.checkedReady = true
		c.assume(id)
	}
}

// noteRole follows READONLY or READWRITE.
func (c *conn) noteRole(readOnly bool) {
	id := *c.identity.Load()
	id.readOnly = readOnly
	c.identity.Store(&id)
}

// noteKeyUse goes with each call, and each read that makes none.
func (c *conn) noteKeyUse() {
	if old := c.identity.Load(); old.readOnly && old.fellBack.IsZero() {
		id := *old
		id.fellBack = time.Now()
		c.identity.Store(&id)
	}
}

// atLeast is false for a version that cannot be read.
func atLeast(version string, major, minor int) bool {
	var got [2]int
	_, err := fmt.Sscanf(version, "%d.%d", &got[0], &got[1])
	return err == nil && slices.Compare(got[:], []int{major, minor}) >= 0
}

// kin returns the name of the connection's library, or of the one that it is a fork of.
func (id *identity) kin() string {
	switch {
	case id.library == "valkey":
		return "rueidis"
	case strings.HasPrefix(id.library, "valkey-py"):
		return "redis-py"
	case strings.HasPrefix(id.library, "iovalkey"), strings.HasPrefix(id.name, ioredisAside), id.library == "" && id.checkedReady:
		return "ioredis"
	}
	return id.library
}

func (c *conn) uses(libraries ...string) bool {
	name := c.identity.Load().kin()
	return slices.ContainsFunc(libraries, func(library string) bool { return strings.HasPrefix(name, library) })
}
