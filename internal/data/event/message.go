package event

import "github.com/homestead-db/homestead/internal/base/wire"

// A Message is what PUBLISH or SPUBLISH has sent.
type Message struct {
	Sharded       bool
	Channel, Text []byte
}

// Code implements wire.Value.
func (m *Message) Code(c *wire.Codec) {
	c.Bool(&m.Sharded)
	c.Bytes(&m.Channel)
	c.Bytes(&m.Text)
}
