package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A partition's journal is one string of ids, each entryBytes hexadecimal digits
// long. APPEND then replies with a write's position, and GETRANGE reads the last.
const entryBytes = 16

func journalKey(partition string) string { return "journal:{" + partition + "}" }

// guardKey counts a partition's guarded writes.
func guardKey(partition string) string { return "guarded:{" + partition + "}" }

// request is an operation, and the way to send it.
type request struct {
	history.Op
	// once sends a write under a ONCE id.
	once bool
	// token, unless it is nil, is sent as SESSION and replaced by the reply's.
	token *string
	// guardCount is the count of guarded writes that the reply revealed, if any.
	guardCount int
}

// plain reports whether the request is an ordinary command rather than an HS.DO.
func (r *request) plain() bool {
	return !r.once && r.token == nil && !r.Guarded && (r.Level == "" || r.Level == history.Session)
}

func (r *request) words() []string {
	key, guard, id := journalKey(r.Partition), guardKey(r.Partition), fmt.Sprintf("%0*x", entryBytes, uint64(r.ID))
	var commands [][]string
	switch r.Kind {
	case history.Route:
		return []string{"HS.HOME", key}
	case history.Move:
		return []string{"HS.MOVE", key, r.Home}
	case history.Audit:
		commands = [][]string{{"GET", key}, {"GET", guard}}
	case history.Read:
		commands = [][]string{{"GETRANGE", key, strconv.Itoa(-entryBytes), "-1"}, {"GET", guard}}
	case history.Write:
		commands = [][]string{{"APPEND", key, id}}
		// The guard follows the append, so that a failure has something to undo.
		if r.Guarded {
			commands = append(commands, []string{"HS.REQUIRE", guard, "=", strconv.Itoa(r.Expect)}, []string{"INCR", guard})
		}
	}
	if r.plain() {
		return commands[0]
	}
	words := []string{"HS.DO", key}
	if r.token != nil {
		words = append(words, "SESSION", *r.token)
	}
	if r.once {
		words = append(words, "ONCE", id)
	}
	if r.Level != "" {
		words = append(words, "READ", string(r.Level))
	}
	words = append(words, "RUN")
	for _, command := range commands {
		words = append(append(words, strconv.Itoa(len(command))), command...)
	}
	return words
}

// settle sets the outcome from a reply, or from the error that came instead.
func (r *request) settle(reply resp.Value, err error) {
	if _, garbled := errors.AsType[resp.ProtocolError](err); garbled {
		r.Outcome, r.Detail = history.Invalid, err.Error()
		return
	}
	switch {
	case err != nil:
		r.Outcome, r.Detail = history.Unknown, err.Error()
	case !reply.IsError() && r.decode(reply):
		r.Outcome = history.OK
	case !reply.IsError():
		r.Outcome, r.Detail = history.Invalid, reply.String()
	case reply.Code() == "TRYAGAIN", reply.Code() == "DISKFULL", r.Kind == history.Move && bytes.HasSuffix(reply.Bytes, []byte("has been removed")):
		r.Outcome, r.Detail = history.Refused, string(reply.Bytes)
	case reply.Code() == "UNKNOWN":
		r.Outcome, r.Detail = history.Unknown, string(reply.Bytes)
	case reply.Code() == "ABORTED" && r.Guarded:
		r.Outcome = history.Aborted
	default:
		r.Outcome, r.Detail = history.Invalid, string(reply.Bytes)
	}
}

// decode reports whether a reply has the shape that the request calls for.
func (r *request) decode(reply resp.Value) bool {
	if !r.plain() {
		parts := slices.Collect(reply.Elements())
		if len(parts) != 2 || parts[0].Kind != resp.Bulk || parts[1].Len == 0 {
			return false
		}
		if r.token != nil {
			*r.token = string(parts[0].Bytes)
		}
		replies := slices.Collect(parts[1].Elements())
		if len(replies) > 1 {
			r.guardCount, _ = strconv.Atoi(text(replies[len(replies)-1])) // missing counts as 0
		}
		reply = replies[0]
	}
	switch r.Kind {
	case history.Write:
		r.Position = int(reply.Int / entryBytes)
		return reply.Kind == resp.Integer && reply.Int > 0 && reply.Int%entryBytes == 0
	case history.Move:
		return text(reply) == "OK"
	case history.Route:
		route := fields(reply)
		r.Home, r.Epoch = route["region"], route["epoch"]
		return r.Home != "" && r.Epoch != ""
	}
	ids, ok := parseJournal(reply)
	if r.Kind == history.Audit {
		r.Journal = ids
		return ok
	}
	if len(ids) == 1 {
		r.ID = ids[0]
	}
	return ok && len(ids) <= 1
}

func parseJournal(reply resp.Value) (ids []history.ID, ok bool) {
	for entry := range slices.Chunk(reply.Bytes, entryBytes) {
		id, err := strconv.ParseUint(string(entry), 16, 64)
		if err != nil || id == 0 || len(entry) != entryBytes {
			return nil, false
		}
		ids = append(ids, history.ID(id))
	}
	return ids, reply.Kind == resp.Bulk || reply.Kind == resp.Null
}

// fields reads a reply of field-value pairs.
func fields(reply resp.Value) map[string]string {
	pairs := map[string]string{}
	for pair := range slices.Chunk(slices.Collect(reply.Elements()), 2) {
		pairs[text(pair[0])] = text(pair[len(pair)-1])
	}
	return pairs
}

func text(v resp.Value) string {
	if v.Kind == resp.Integer {
		return strconv.FormatInt(v.Int, 10)
	}
	return string(v.Bytes)
}
