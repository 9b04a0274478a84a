package host

import "github.com/homestead-db/homestead/internal/core/call"

// Call may be for any shard, so it goes by way of the host.
func (e cellEnv) Call(c *call.Call, done func()) {
	c.Done = func(*call.Call) { e.Post(done) }
	e.Env.Post(func() { e.host.Handle(e.host.Prepare(c)) })
}
