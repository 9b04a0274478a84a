package outbox

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/sends"
)

// A receiver does not list the senders that v0.7.0 delivered from, so its erasure cannot have their shards purged.
// Hence each shard that has had a send is purged once, when no node can go back to that release.
// That goes for restored folders too, as they may be copies of that release's.

type legacyPurge struct {
	done    bool
	retryAt time.Duration
}

func (c *courier) tickLegacyPurge(now time.Duration, date clock.Date) {
	p := &c.legacyPurge
	if p.done || now < p.retryAt || !c.progress.Sends || c.replica.OldestData() >= sends.SendersSince {
		return
	}
	p.retryAt = now + call.Timeout
	name, program := command.FirstPurge(c.slots, (date.Latest + maxSkew).Milliseconds())
	c.call(newCall(call.Write, name, program), func(_ resp.Value, err error) {
		p.done = p.done || err == nil || hasCode(err, engine.ErasedCode)
	})
}
