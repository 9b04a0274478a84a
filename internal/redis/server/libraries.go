package server

import "strings"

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
