package host

import "github.com/homestead-db/homestead/internal/core/call"

// Call may be for any shard.
func (e cellEnv) Call(c *call.Call, done func()) {
	c.Done = func(*call.Call) { e.Post(done) }
	e.host.Submit(e.host.Prepare(c))
	e.host.Flush()
}
