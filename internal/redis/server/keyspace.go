package server

import (
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/keyspace"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

// countedShards returns those that this connection takes to be the database. A cluster client adds up what its masters say.
func (c *conn) countedShards() []topology.Shard {
	o, shards := &c.server.options, c.server.keyspace.Shards()
	if layout := o.Backend.Layout(); c.routing != nil && layout.Direct && !c.seesOneMaster() {
		return slices.DeleteFunc(shards, func(s topology.Shard) bool { return layout.Shards[s].Primary.Node != o.Self.ID })
	}
	return shards
}

// dbsize runs DBSIZE.
func (c *conn) dbsize() error {
	total, err := c.countKeys()
	if err != nil {
		return err
	}
	return c.reply(resp.AppendInt(c.work.out, total.Keys))
}

// countKeys returns a count that covers the connection's earlier writes, or says why there is none.
func (c *conn) countKeys() (keycount.Count, error) {
	total := keyspace.Count{Cause: string(c.awaitEarlierCalls())}
	if total.Cause == "" {
		shards, queued := c.countedShards(), min(c.now-c.since(), c.server.limits.roomTimeout)
		c.block(func() { total = c.server.keyspace.Count(c.stream(), shards, queued) })
	}
	if total.Cause == "" {
		return total.Count, nil
	}
	return total.Count, c.asRefusedRead(refusal(tryAgain + total.Cause))
}

// keyspaceSection returns those lines of INFO. Valkey has none for an empty database, and tools take their absence
// for that. So a count that is not known is an error for a client that names the section, and -1 for any other.
func (c *conn) keyspaceSection(named bool) (_ resp.Fields, err error) {
	var total keyspace.Count
	if denied := c.user.Keys.CheckCount(); denied != nil && named {
		return nil, denied
	} else if denied != nil {
		total.Cause = denied.Error()
	} else if named {
		total.Count, err = c.countKeys()
	} else {
		total = c.server.keyspace.InPassing(c.countedShards(), c.block)
	}
	switch {
	case total.Cause != "":
		return resp.Fields{"db0", "keys=-1,expires=-1,avg_ttl=0", "keyspace_unknown", "ask with INFO keyspace"}, nil
	case total.Keys == 0:
		return nil, err
	}
	return resp.Fields{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", total.Keys, total.Expiring)}, err
}
