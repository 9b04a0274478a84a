package verify

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
)

const (
	dialTimeout = time.Second
	// replyTimeout is well past the bound on answers, so that a late one is
	// recorded as late.
	replyTimeout  = 3 * time.Second
	maxReplyBytes = 16 << 20
)

// Endpoint is a node or a gateway.
type Endpoint struct{ Name, Region, Addr string }

// Target is a cluster, as its clients see it.
type Target struct {
	Endpoints []Endpoint
	// User may be empty, and so may Password if the cluster needs none.
	User, Password string
	TLS            *tls.Config
}

// regions lists the regions that have an endpoint.
func (t *Target) regions() []string {
	var regions []string
	for _, e := range t.Endpoints {
		if !slices.Contains(regions, e.Region) {
			regions = append(regions, e.Region)
		}
	}
	return regions
}

// connection is a bare RESP2 connection. A Redis library would reconnect and
// resend unseen, and would not say when each reply of a pipeline arrived.
type connection struct {
	socket net.Conn
	unread []byte
}

func (t *Target) dial(e Endpoint) (*connection, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	var c connection
	var err error
	if t.TLS != nil {
		c.socket, err = tls.DialWithDialer(dialer, "tcp", e.Addr, t.TLS)
	} else {
		c.socket, err = dialer.Dial("tcp", e.Addr)
	}
	if err != nil {
		return nil, err
	}
	// The kernel accepts connections for a paused node, so wait for a word from it.
	// Requests then reach it at the very moment that it wakes up.
	greeting := []string{"PING"}
	if t.Password != "" {
		greeting = slices.DeleteFunc([]string{"AUTH", t.User, t.Password}, func(word string) bool { return word == "" })
	}
	if _, err := c.call(replyTimeout, greeting...); err != nil {
		c.close()
		return nil, err
	}
	return &c, nil
}

// call sends one command over a connection of its own.
func (t *Target) call(e Endpoint, words ...string) (resp.Value, error) {
	c, err := t.dial(e)
	if err != nil {
		return resp.Value{}, err
	}
	defer c.close()
	return c.call(time.Minute, words...)
}

// call sends one command, and turns an error reply into an error.
func (c *connection) call(timeout time.Duration, words ...string) (resp.Value, error) {
	if err := c.send(timeout, resp.AppendCommand(nil, words...)); err != nil {
		return resp.Value{}, err
	}
	reply, err := c.receive()
	if err == nil && reply.IsError() {
		err = errors.New(string(reply.Bytes))
	}
	return reply, err
}

// send writes requests, whose replies are then due within timeout.
func (c *connection) send(timeout time.Duration, requests []byte) error {
	if err := c.socket.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := c.socket.Write(requests)
	return err
}

func (c *connection) receive() (resp.Value, error) {
	for len(c.unread) < maxReplyBytes {
		reply, size, err := resp.ParseReply(c.unread)
		if err != nil || size > 0 {
			c.unread = c.unread[size:]
			return reply, err
		}
		c.unread = slices.Grow(c.unread, 512)
		n, err := io.ReadAtLeast(c.socket, c.unread[len(c.unread):cap(c.unread)], 1)
		if err != nil {
			return resp.Value{}, err
		}
		c.unread = c.unread[:len(c.unread)+n]
	}
	return resp.Value{}, resp.ProtocolError(fmt.Sprintf("a reply is longer than %d bytes", maxReplyBytes))
}

func (c *connection) close() { _ = c.socket.Close() }
