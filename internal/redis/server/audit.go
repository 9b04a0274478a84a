package server

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/audit"
)

// Every record is made by the process that took the request, so moves and takeovers have no part in the trail.

const errUnrecorded = "the audit file cannot be written: "

// record returns one of something that this connection has done.
func (c *conn) record(event audit.Event, outcome audit.Outcome, what string) audit.Record {
	r := audit.Record{Event: event, Outcome: outcome, Command: what, User: c.identity.Load().user, Addr: c.socket.RemoteAddr().String(), Repeats: true}
	if c.secure != nil {
		if shown := c.secure.ConnectionState().PeerCertificates; len(shown) > 0 {
			r.Certificate = shown[0].Subject.String()
		}
	}
	return r
}

// auditSignIn leaves out a name that is no user's, in case a password was typed in its place.
func (c *conn) auditSignIn(name string, err error) {
	r := c.record(audit.Auth, audit.OK, "")
	if r.User = name; err != nil {
		if r.Event, r.Outcome = audit.AuthFailed, audit.Refused; c.users.Named(name) == nil {
			r.User = ""
		}
	}
	c.server.options.Audit.Note(r)
}

// auditError records a request's error if that is for want of a right.
func (c *conn) auditError(name []byte, err error) {
	if spec := command.Lookup(name); spec != nil && (errors.Is(err, errNoAuth) || strings.HasPrefix(err.Error(), "NOPERM ")) {
		c.server.options.Audit.Note(c.record(audit.Denied, audit.Refused, strings.ToUpper(spec.Name)))
	}
}

// begin waits until a record is durable.
func (c *conn) begin(r audit.Record) (err error) {
	if await := c.server.options.Audit.Begin(r); await != nil {
		c.block(func() { err = await() })
	}
	return err
}

// queries change nothing. They are answered even if their record cannot be synced, so that an operator can find out why.
var queries = []string{
	"HS.ADMIN STATUS", "HS.ADMIN NODES", "HS.ADMIN TOP", "HS.ADMIN PROBE", "HS.ADMIN REGION", "HS.ADMIN REGIONS", "HS.ADMIN DIGEST",
	"HS.ADMIN REPLICAS", "HS.ADMIN SHARDS", "HS.ADMIN POLL-TASK", "HS.ADMIN STOP-TASK",
	"HS.FEED LIST", "HS.FEED INFO", "HS.FENCE", "HS.FENCE LEFTOVERS", "SLOWLOG GET", "SLOWLOG LEN", "CLIENT LIST",
}

// operate runs an operator's command between its records.
func (c *conn) operate(args [][]byte, run func([][]byte) error) error {
	const maxWords, taskWords = 32, 4
	if c.right < access.Admin {
		return run(args)
	}
	name := min(2, len(args))
	r := c.record(audit.Admin, audit.OK, strings.ToUpper(quoteWords(args[:name])))
	query := slices.Contains(queries, r.Command)
	if r.Command == "HS.ADMIN STREAM" {
		r.Event = audit.Export
	} else if r.Command == "HS.ADMIN START-TASK" { // whose last word has secrets
		r.Command = quoteWords(append([][]byte{[]byte(r.Command)}, args[name:max(name, min(taskWords, len(args)-1))]...))
	} else if !query {
		r.Command, r.Repeats = strings.TrimSpace(r.Command+" "+quoteWords(args[name:min(maxWords, len(args))])), false
	}
	var err error
	if !query {
		err = c.begin(r)
	}
	if err != nil {
		err = refusal("ERR " + errUnrecorded + err.Error())
	} else {
		err = run(args)
	}
	if err != nil {
		if r.Outcome = audit.Failed; strings.HasPrefix(err.Error(), unknown) {
			r.Outcome = audit.Unknown
		}
	}
	c.server.options.Audit.Note(r)
	return err
}

func quoteWords(words [][]byte) string {
	var clipped [][]byte
	for _, word := range words {
		clipped = append(clipped, clip(word))
	}
	return string(bytes.Join(clipped, []byte(" ")))
}

// admitAudited checks a command that may erase or restore, and has the connection's calls searched for those from now on.
func (c *conn) admitAudited(erases bool) error {
	if c.audited = true; erases && c.user.NoErase {
		return refusalf("NOPERM User %s has erase = false", c.user.Name)
	}
	return nil
}

// auditCall records the erasures and restores in a call that is about to start, and has its shape record their end,
// and any key that a script is denied. It returns why the call must be refused, if so.
func (c *conn) auditCall(k *call.Call, s *shape) (cause []byte) {
	if k.Program.Mode > command.Atomic { // whose words are no commands
		return nil
	}
	var records []audit.Record
	scripted := false
	for _, args := range k.Program.Commands {
		spec, of := command.Lookup(args[0]), k.Partition
		if command.IsSend(args) {
			args, spec = args[1:], command.Lookup(args[1])
			of = partition.Of(spec.Keys(args, nil)[0])
		}
		scripted = scripted || spec.Flags&command.Scripted != 0 && c.user.Keys != nil
		if spec.Name == "hs.load" {
			records = append(records, c.record(audit.Admin, "", "HS.LOAD"))
		} else if spec.Name == command.EraseName || spec.Name == "eval" && c.namesErase(args[1]) {
			r := c.record(audit.Erase, "", strings.ToUpper(spec.Name))
			r.Partition, r.Repeats = string(of[:min(len(of), engine.MaxKeyBytes)]), false
			records = append(records, r)
		}
	}
	if records = slices.Compact(records); len(records) == 0 && !scripted {
		return nil
	}
	for i, r := range records {
		if err := c.begin(r); err != nil {
			records, cause = records[:i+1], []byte(errUnrecorded+err.Error())
			break
		}
	}
	trail, denial := c.server.options.Audit, c.record(audit.Denied, audit.Refused, "EVAL")
	s.observe = func(result *call.Result) {
		for _, r := range records {
			r.Outcome = outcomeOf(result)
			trail.Note(r)
		}
		if scripted && result.Outcome == call.Answered && isDenial(result.Reply) {
			trail.Note(denial)
		}
	}
	return cause
}

func (c *conn) namesErase(word []byte) bool {
	source, _ := command.Unbind(word)
	s, err := c.loadScript(source)
	return err != nil || s.NamesErase
}

func outcomeOf(result *call.Result) audit.Outcome {
	switch {
	case result.Outcome == call.Unknown:
		return audit.Unknown
	case result.Outcome != call.Answered:
		return audit.Failed
	}
	if reply, _, _ := resp.ParseReply(result.Reply); reply.Kind == resp.Null || hasError(reply, "") { // a transaction is null if its WATCH has failed
		return audit.Failed
	}
	return audit.OK
}

func isDenial(reply []byte) bool {
	v, _, _ := resp.ParseReply(reply)
	return hasError(v, "NOPERM ")
}

// hasError reports whether a reply, or one of a transaction's, is an error that begins so.
func hasError(reply resp.Value, prefix string) bool {
	matches := func(v resp.Value) bool { return v.Kind == resp.Error && bytes.HasPrefix(v.Bytes, []byte(prefix)) }
	if reply.Kind == resp.Array {
		for v := range reply.Elements() {
			if matches(v) {
				return true
			}
		}
	}
	return matches(reply)
}
