package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
)

const (
	defaultStreams       = 16
	defaultRetainSeconds = 24 * 60 * 60
	maxRetainSeconds     = 366 * defaultRetainSeconds

	// callsAtOnce of an order are under way, and each gets so many attempts.
	callsAtOnce = 1024
	attempts    = 3

	errUsage Refusal = "ERR HS.FEED takes CREATE name MATCH pattern [MATCH pattern ...] [STREAMS n] [RETAIN seconds] [SNAPSHOT], DROP name, INFO name or LIST"
)

var validName = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,` + strconv.Itoa(event.MaxNameBytes) + `}$`)

// An Admin carries out HS.FEED. An order takes many writes, so one that fails may be half done. Sending it again finishes it.
type Admin struct {
	Cluster *topology.Cluster
	// Do submits some calls, and returns once all have ended.
	Do    func([]*call.Call)
	RESP3 bool
	// Lanes returns the regions that have one, and is sure to miss none.
	Lanes func() (topology.RegionSet, error)
}

// Run takes the words after the command's name. An error that is no Refusal may pass.
func (a Admin) Run(words [][]byte) (reply []byte, err error) {
	switch verb := strings.ToLower(string(words[0])); {
	case verb == "create" && len(words) > 1:
		return resp.AppendSimple(nil, "OK"), a.create(words[1:])
	case verb == "drop" && len(words) == 2:
		dropped, err := a.drop(words[1])
		return resp.AppendInt(nil, dropped), err
	case verb == "info" && len(words) == 2:
		return a.info(string(words[1]))
	case verb == "list" && len(words) == 1:
		g, err := a.master(call.StrongRead, event.ReadCatalog, nil)
		reply = resp.AppendArray(nil, len(g.Feeds))
		for _, f := range g.Feeds {
			reply = resp.AppendBulkString(reply, f.Name)
		}
		return reply, err
	}
	return nil, errUsage
}

func parseFeed(words [][]byte) (f event.Feed, err error) {
	f = event.Feed{Name: string(words[0]), RetainSeconds: defaultRetainSeconds}
	if !validName.MatchString(f.Name) {
		return f, Refusal(fmt.Sprintf("ERR a feed's name must have 1 to %d letters, digits, dots, hyphens and underscores", event.MaxNameBytes))
	}
	number := func(word []byte, option string, most int64) int64 {
		n, malformed := strconv.ParseInt(string(word), 10, 64)
		if malformed != nil || n < 1 || n > most {
			err = Refusal(fmt.Sprintf("ERR %s must be from 1 to %d", option, most))
		}
		return n
	}
	streams := int64(defaultStreams)
	for words = words[1:]; len(words) > 0 && err == nil; words = words[1:] {
		switch option := strings.ToUpper(string(words[0])); {
		case option == "SNAPSHOT":
			f.Snapshot = true
			continue
		case len(words) == 1:
			return f, errUsage
		case option == "STREAMS":
			streams = number(words[1], option, event.MaxStreams)
		case option == "RETAIN":
			f.RetainSeconds = number(words[1], option, maxRetainSeconds)
		case option != "MATCH":
			return f, errUsage
		case len(f.Patterns) == event.MaxPatterns || len(words[1]) > event.MaxPatternBytes:
			return f, Refusal(fmt.Sprintf("ERR a feed can have %d patterns, of up to %d bytes each", event.MaxPatterns, event.MaxPatternBytes))
		default:
			f.Patterns = append(f.Patterns, words[1])
		}
		words = words[1:]
	}
	if f.Streams = int(streams); err == nil && len(f.Patterns) == 0 {
		err = errUsage
	}
	return f, err
}

// all returns the calls' results, or the first error.
func (a Admin) all(calls []*call.Call) (results [][]byte, _ error) {
	for ; len(calls) > 0; calls = calls[min(callsAtOnce, len(calls)):] {
		some := calls[:min(callsAtOnce, len(calls))]
		for left, try := some, 0; len(left) > 0 && try < attempts; try++ {
			for _, c := range left {
				c.Result = call.Result{}
			}
			a.Do(left)
			left = nil
			for _, c := range some {
				if c.Outcome != call.Answered {
					left = append(left, c)
				}
			}
		}
		for _, c := range some {
			reply, err := replyOf(c)
			if err != nil {
				return nil, err
			}
			results = append(results, reply.Bytes)
		}
	}
	return results, nil
}

func (a Admin) master(kind call.Kind, op event.Op, words ...[]byte) (g event.Catalog, _ error) {
	results, err := a.all([]*call.Call{newCall(kind, []byte(event.MasterPartition), command.RelayProgram(op, words...))})
	if err == nil {
		err = event.Decode(results[0], &g)
	}
	return g, err
}

// inLanes returns the results by shard, and then by lane.
func (a Admin) inLanes(kind call.Kind, op event.Op, word []byte) ([][]byte, error) {
	lanes, err := a.Lanes()
	if err != nil {
		return nil, err
	}
	var calls []*call.Call
	shards := a.Cluster.ShardCount()
	for shard := range topology.Shard(shards) {
		calls = append(calls, laneCalls(kind, a.Cluster, lanes, shard, op, word)...)
	}
	results, err := a.all(calls)
	if err != nil {
		return nil, err
	}
	// A lane that is added any later gets no partition before it has the same catalog.
	if now, err := a.Lanes(); err != nil || now != lanes || a.Cluster.ShardCount() != shards {
		return nil, cmp.Or(err, errors.New("regions or shards have been added meanwhile"))
	}
	return results, nil
}

func (a Admin) inStreams(kind call.Kind, op event.Op, f *event.Feed) ([][]byte, error) {
	var calls []*call.Call
	for number := range f.Streams {
		calls = append(calls, streamCall(kind, op, f, number, nil))
	}
	return a.all(calls)
}

// halfDone is for an error after an order's first write. That is no Refusal, which says that nothing was done.
func halfDone(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

// create opens the streams before it has any lane log a change for them. If another order's catalog
// gets to the lanes first, the relays open them.
func (a Admin) create(words [][]byte) error {
	wanted, err := parseFeed(words)
	if err != nil {
		return err
	}
	g, err := a.master(call.Write, event.Define, event.Encode(&wanted))
	if err != nil {
		return err
	}
	f := g.Named(wanted.Name)
	if _, err = a.inStreams(call.Write, event.Open, f); err == nil {
		return halfDone(a.publish(&g))
	} else if !hasCode(err, engine.ExistsCode) {
		return halfDone(err)
	}
	_, undoing := a.drop([]byte(f.Name), event.Encode(f))
	return cmp.Or(halfDone(undoing), err)
}

// drop takes the words of event.Retire.
func (a Admin) drop(words ...[]byte) (dropped int64, _ error) {
	if !validName.Match(words[0]) {
		return 0, nil
	}
	g, err := a.master(call.Write, event.Retire, words...)
	if err != nil || g.Named(string(words[0])) == nil {
		return 0, err
	}
	return 1, halfDone(a.publish(&g))
}

// publish gives every lane a catalog, and so finishes the dropping of any feed that is retired there. Its
// streams go first: one that outlasted a lane's logging would miss writes, and give its readers no error.
func (a Admin) publish(g *event.Catalog) (err error) {
	retired := slices.DeleteFunc(slices.Clone(g.Feeds), func(f event.Feed) bool { return !f.Retired })
	for i := 0; i < len(retired) && err == nil; i++ {
		_, err = a.inStreams(call.Write, event.Remove, &retired[i])
	}
	if err == nil {
		_, err = a.inLanes(call.Write, event.Install, event.Encode(g))
	}
	for i := 0; i < len(retired) && err == nil; i++ {
		_, err = a.master(call.Write, event.Forget, event.Encode(&retired[i]))
	}
	return err
}

func (a Admin) info(name string) ([]byte, error) {
	g, err := a.master(call.StrongRead, event.ReadCatalog, nil)
	f := g.Named(name)
	if err != nil {
		return nil, err
	} else if f == nil {
		return nil, Refusal("ERR no such feed")
	}
	state, err := a.stateOf(f)
	reply := resp.AppendMap(nil, 5, a.RESP3)
	reply = resp.AppendBulkString(resp.AppendBulkString(reply, "name"), f.Name)
	reply = resp.AppendBulkString(resp.AppendBulkString(reply, "state"), state)
	reply = resp.AppendCommand(resp.AppendBulkString(reply, "match"), f.Patterns...)
	reply = resp.AppendInt(resp.AppendBulkString(reply, "streams"), int64(f.Streams))
	return resp.AppendInt(resp.AppendBulkString(reply, "retain"), f.RetainSeconds), err
}

func (a Admin) stateOf(f *event.Feed) (string, error) {
	if f.Retired {
		return "dropping", nil
	}
	catalogs, err := readLanes[event.Catalog](a, event.ReadCatalog)
	for i := range catalogs {
		if catalogs[i].Find(f.ID) == nil {
			return "unfinished", err
		}
	}
	streams, unread := a.inStreams(call.StrongRead, event.Untended, f)
	if err = cmp.Or(err, unread); slices.ContainsFunc(streams, func(s []byte) bool { return string(s) == event.Unopened }) {
		return "unfinished", err
	} else if err != nil || !f.Snapshot {
		return "ready", err
	}
	all, err := readLanes[event.Progress](a, event.ReadProgress)
	for lanes := range slices.Chunk(all, max(1, len(all)/a.Cluster.ShardCount())) {
		if !slices.ContainsFunc(lanes, func(p event.Progress) bool { return p.Scanned(f.ID) == event.ScanDone }) {
			return "snapshot", err
		}
	}
	return "ready", err
}

func readLanes[T any, P interface {
	*T
	wire.Value
}](a Admin, op event.Op) ([]T, error) {
	results, err := a.inLanes(call.StrongRead, op, nil)
	values := make([]T, len(results))
	for i := range results {
		err = errors.Join(err, event.Decode(results[i], P(&values[i])))
	}
	return values, err
}
