package server

import "github.com/homestead-db/homestead/internal/redis/library"

// has reports whether the connection's client has a trait. Any goroutine may ask.
func (c *conn) has(trait library.Traits) bool { return c.allTraits().Has(trait) }

func (c *conn) allTraits() library.Traits { return library.Traits(c.traits.Load()) }

// noteOpening follows INFO. iovalkey and older releases of ioredis send no name, but check that a
// server is ready with this very word, before any command of their caller's.
func (c *conn) noteOpening(args [][]byte) {
	const openingRequests = 4 // with AUTH, SELECT and CLIENT SETNAME
	if len(args) == 1 && string(args[0]) == "info" && c.requests.Load()+c.work.ran <= openingRequests {
		id := *c.identity.Load()
		id.CheckedReady = true
		c.assume(id)
	}
}
