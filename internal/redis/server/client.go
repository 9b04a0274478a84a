package server

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/library"
)

// compatibleVersion is the version of Redis that clients should take this
// server for, when they choose which commands to send. Valkey reports the same.
const compatibleVersion = "7.2.4"

const errNoCaching refusal = "ERR client-side caching is unsupported: Homestead sends no invalidations. With rueidis or valkey-go, set DisableCache: true"

// isStateless reports whether appendStateless runs a command.
func isStateless(spec *command.Spec) bool {
	return slices.Contains([]string{"ping", "echo", "time", "select", "readonly", "readwrite", "unwatch"}, spec.Name)
}

// appendStateless answers a command that neither needs nor changes any state.
func (s *Server) appendStateless(out []byte, spec *command.Spec, args [][]byte) ([]byte, error) {
	switch spec.Name {
	case "ping", "echo":
		if len(args) > 2 {
			return out, wrongArity(spec.Name)
		}
		if len(args) == 1 {
			return resp.AppendSimple(out, "PONG"), nil
		}
		return resp.AppendBulk(out, args[1]), nil
	case "time":
		now := s.options.Backend.Time()
		return resp.AppendCommand(out, strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/1000)), nil
	case "select":
		if string(args[1]) != "0" {
			return out, refusal("ERR DB index is out of range: Homestead has only database 0")
		}
	case "readonly", "readwrite": // default reads promise more than READONLY asks for
	case "unwatch": // inside MULTI, whose end forgets the watches anyway
	default:
		return out, refusalf("ERR unsupported command '%s'", spec.Name)
	}
	return resp.AppendSimple(out, "OK"), nil
}

// hello runs HELLO [protocol [AUTH username password] [SETNAME name]]. It
// changes nothing unless all of it succeeds.
func (c *conn) hello(args [][]byte) error {
	id := *c.identity.Load()
	if len(args) > 0 {
		if version := string(args[0]); version != "2" && version != "3" {
			return refusal("NOPROTO unsupported protocol version")
		}
		id.resp3, args = args[0][0] == '3', args[1:]
	}
	var login [][]byte
	for len(args) > 0 {
		switch {
		case is(args[0], "auth") && len(args) >= 3:
			login, args = args[1:3], args[3:]
		case is(args[0], "setname") && len(args) >= 2:
			if err := setName(&id.Name, args[1]); err != nil {
				return err
			}
			args = args[2:]
		default:
			return refusalf("ERR Syntax error in HELLO option '%s'", clip(args[0]))
		}
	}
	if login != nil {
		if err := c.signIn(&id, login[0], login[1]); err != nil {
			return err
		}
	}
	if login == nil && c.right == 0 {
		return refusal("NOAUTH HELLO must be called with the client already authenticated, or with AUTH <user> <pass>")
	}
	id.Greeted = true
	c.assume(id)
	return c.replyWith(resp.Fields{
		"server", "homestead", "version", compatibleVersion, "proto", id.protocol(), "id", int(c.id),
		"mode", "cluster", "role", "master", "modules", resp.List{},
	})
}

func (id *identity) protocol() int {
	if id.resp3 {
		return 3
	}
	return 2
}

func setName(field *string, name []byte) error {
	if len(name) > maxNameBytes {
		return refusalf("ERR name exceeds the limit of %d bytes", maxNameBytes)
	}
	if !access.IsPlainWord(name) {
		return refusal("ERR Client names cannot contain spaces, newlines or special characters.")
	}
	*field = string(name)
	return nil
}

func (c *conn) client(args [][]byte) error {
	id := *c.identity.Load()
	rename := func(field *string, name []byte) error {
		if err := setName(field, name); err != nil {
			return err
		}
		c.assume(id)
		return c.ok()
	}
	switch sub, rest := lower(args[1]), args[2:]; {
	case sub == "id" && len(rest) == 0:
		return c.replyWith(int(c.id))
	case sub == "getname" && len(rest) == 0:
		if id.Name == "" {
			return c.replyWith(nil)
		}
		return c.replyWith(id.Name)
	case sub == "setname" && len(rest) == 1:
		return rename(&id.Name, rest[0])
	case sub == "setinfo" && len(rest) == 2 && is(rest[0], "lib-name"):
		return rename(&id.Library, rest[1])
	case sub == "setinfo" && len(rest) == 2 && is(rest[0], "lib-ver"):
		return rename(&id.Version, rest[1])
	case sub == "info" && len(rest) == 0:
		return c.replyWith(resp.Text(c.describe()))
	case sub == "list" && len(rest) == 0:
		return c.operate(args, c.listClients)
	case sub == "kill" && len(rest) == 2 && killFilters[lower(rest[0])] != nil:
		return c.operate(args, c.killClients)
	case sub == "tracking" && len(rest) > 0:
		// Opt-in tracking promises nothing until CLIENT CACHING, which is refused.
		if len(rest) == 1 && is(rest[0], "off") || len(rest) == 2 && is(rest[0], "on") && is(rest[1], "optin") {
			id.Tracking = len(rest) == 2
			c.assume(id)
			return c.ok()
		}
		return errNoCaching
	case sub == "caching":
		c.wouldCache = id.Tracking && !c.has(library.HeedsCachingRefusal)
		return errNoCaching
	}
	return unsupportedSubcommand(args, "GETNAME, ID, INFO, KILL, LIST, SETINFO, SETNAME and TRACKING")
}

func (c *conn) listClients([][]byte) error {
	if err := c.require(access.Admin, "client|list"); err != nil {
		return err
	}
	c.task.LeaveLoop()
	conns := c.server.connections()
	slices.SortFunc(conns, func(a, b *conn) int { return cmp.Compare(a.id, b.id) })
	var lines strings.Builder
	for _, other := range conns {
		lines.WriteString(other.describe())
	}
	return c.replyWith(resp.Text(lines.String()))
}

// killFilters are what CLIENT KILL can tell connections by.
var killFilters = map[string]func(*conn) string{
	"id":   func(c *conn) string { return strconv.FormatUint(c.id, 10) },
	"addr": func(c *conn) string { return c.socket.RemoteAddr().String() },
	"user": func(c *conn) string { return c.identity.Load().user },
}

// killClients runs CLIENT KILL. It spares the caller.
func (c *conn) killClients(args [][]byte) error {
	if err := c.require(access.Admin, "client|kill"); err != nil {
		return err
	}
	c.task.LeaveLoop()
	filter, which, killed := killFilters[lower(args[2])], string(args[3]), 0
	for _, other := range c.server.connections() {
		if other != c && filter(other) == which {
			other.abort()
			killed++
		}
	}
	return c.replyWith(killed)
}

// describe returns the connection's line in CLIENT LIST. Any goroutine may ask.
func (c *conn) describe() string {
	id := c.identity.Load()
	return fmt.Sprintf("id=%d addr=%s laddr=%s name=%s age=%d flags=N db=0 omem=%d user=%s resp=%d lib-name=%s lib-ver=%s tot-cmds=%d\n",
		c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), id.Name, int(time.Since(c.opened).Seconds()),
		c.output.Held(), id.user, id.protocol(), id.Library, id.Version, c.requests.Load())
}
