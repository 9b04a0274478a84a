package differential

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// A referee repeats each of Homestead's requests on Valkey.
type referee struct {
	t      *testing.T
	valkey *connection
}

func drawsAtRandom(words []string) bool {
	return slices.Contains([]string{"spop", "srandmember", "hrandfield", "zrandmember"}, words[0])
}

func (r referee) check(req request, got resp.Value) {
	r.t.Helper()
	if words := req[0]; drawsAtRandom(words) && !got.IsError() {
		r.checkDraw(words, got)
		return
	}
	want := r.valkey.send([]request{req})[0]
	if len(req) == 1 {
		r.compare(req[0], got, want)
		return
	}
	if got.Len != len(req) || want.Len != len(req) {
		r.t.Fatalf("MULTI %.60q: got %v, want %v", req, got, want)
	}
	for i, words := range req {
		r.compare(words, elements(got)[i], elements(want)[i])
	}
}

func (r referee) compare(words []string, got, want resp.Value) {
	r.t.Helper()
	if got.Kind == want.Kind && got.Len == want.Len && bytes.Equal(got.Bytes, want.Bytes) {
		return
	}
	a, b := flatten(got), flatten(want)
	for i := range min(len(a), len(b)) {
		if (words[0][0] == 'z' || words[0][1] == 'z') && sameScore(a[i], b[i]) {
			a[i] = b[i]
		}
	}
	switch words[0] {
	case "smembers", "sinter", "sunion", "sdiff", "hkeys", "hvals":
		slices.Sort(a[1:])
		slices.Sort(b[1:])
	case "xinfo", "xpending":
		a, b = withoutTimes(words, a), withoutTimes(words, b)
	case "hgetall":
		a, b = sortPairs(a), sortPairs(b)
	case "hscan", "sscan", "zscan":
		// Steps differ; checkScan compares whole walks.
		a, b = a[:1], b[:1]
	case "ttl", "expiretime", "pttl", "pexpiretime", "httl", "hexpiretime", "hpttl", "hpexpiretime":
		slack := int64(60)
		if strings.Contains(words[0][:2], "p") {
			slack *= 1000
		}
		for i := range min(len(a), len(b)) {
			x, _ := strconv.ParseInt(strings.TrimPrefix(a[i], ":"), 10, 64)
			y, _ := strconv.ParseInt(strings.TrimPrefix(b[i], ":"), 10, 64)
			if x > 0 && y > 0 && max(x-y, y-x) <= slack {
				a[i] = b[i]
			}
		}
	}
	if !slices.Equal(a, b) {
		i := 0
		for i < min(len(a), len(b)) && a[i] == b[i] {
			i++
		}
		r.t.Fatalf("%.60q differs at item %d:\nHomestead %.200q\n   Valkey %.200q", words[:min(len(words), 20)], i, a[i:min(i+8, len(a))], b[i:min(i+8, len(b))])
	}
}

// sameScore allows for the two documented differences in printing a score:
// Valkey sometimes uses more digits than it needs, and sometimes signs a zero.
func sameScore(got, want string) bool {
	a, errA := strconv.ParseFloat(got[1:], 64)
	b, errB := strconv.ParseFloat(want[1:], 64)
	return errA == nil && errB == nil && got[0] == want[0] && a == b && (a == 0 || len(want) > 16)
}

// checkDraw requires a reply of the shape that Valkey gives, made of real
// members, and removes from Valkey those that SPOP took.
func (r referee) checkDraw(words []string, got resp.Value) {
	r.t.Helper()
	key, twin := words[1], slices.Clone(words)
	if words[0] == "spop" {
		twin[1] = key + "-twin"
		r.valkey.do("del", twin[1])
		r.valkey.do("copy", key, twin[1])
	}
	if want := r.valkey.do(twin...); !slices.Equal(shape(got), shape(want)) {
		r.t.Fatalf("%.60q: got %v, want the shape of %v", words, got, want)
	}
	drawn, seen := texts(got), map[string]bool{}
	for ; len(drawn) > 0; drawn = drawn[1:] {
		name := drawn[0]
		probe := map[string]string{"spop": "srem", "srandmember": "sismember", "hrandfield": "hget", "zrandmember": "zscore"}[words[0]]
		value := r.valkey.do(probe, key, name)
		if value.Kind == resp.Null || value.Kind == resp.Integer && value.Int != 1 {
			r.t.Fatalf("%.60q drew %q, which is not a member", words, name)
		}
		if seen[name] && words[2][0] != '-' {
			r.t.Fatalf("%.60q drew %q twice", words, name)
		}
		if seen[name] = true; len(words) == 4 {
			if drawn = drawn[1:]; drawn[0] != string(value.Bytes) && !sameScore(","+drawn[0], ","+string(value.Bytes)) {
				r.t.Fatalf("%.60q: %q has %q, want %v", words, name, drawn[0], value)
			}
		}
	}
}

// checkScan walks over a collection on both sides.
func (r referee) checkScan(homestead target, name, key string, options ...string) {
	r.t.Helper()
	walk := func(side target) map[string]string {
		found := map[string]string{}
		for cursor := "0"; ; {
			words := texts(side.send([]request{{append([]string{name, key, cursor}, options...)}})[0])
			for cursor, words = words[0], words[1:]; len(words) > 0; words = words[1:] {
				if member := words[0]; name == "sscan" {
					found[member] = ""
				} else {
					words = words[1:]
					found[member] = words[0]
					if score, err := strconv.ParseFloat(words[0], 64); name == "zscan" && err == nil {
						found[member] = fmt.Sprint(score + 0) // see sameScore
					}
				}
			}
			if cursor == "0" {
				return found
			}
		}
	}
	if got, want := walk(homestead), walk(r.valkey); !maps.Equal(got, want) {
		r.t.Fatalf("%s %s %q:\nHomestead %.40q\n   Valkey %.40q", name, key, options, got, want)
	}
}

// parse is resp.ParseReply, but keeps the two nulls of RESP2 apart.
func parse(buf []byte) (resp.Value, int, error) {
	v, size, err := resp.ParseReply(buf)
	if v.Kind == resp.Null {
		v.Bytes = buf[:size]
	}
	return v, size, err
}

// elements splits an aggregate that has already been parsed once.
func elements(v resp.Value) (all []resp.Value) {
	for rest := v.Bytes; len(all) < v.Len; {
		element, size, _ := parse(rest)
		all, rest = append(all, element), rest[size:]
	}
	return all
}

// flatten lists a reply's parts in order, each with its type.
func flatten(v resp.Value) []string {
	if v.Len == 0 {
		return []string{string(v.Kind) + string(v.Bytes)}
	}
	parts := []string{string(v.Kind) + strconv.Itoa(v.Len)}
	for _, element := range elements(v) {
		parts = append(parts, flatten(element)...)
	}
	return parts
}

// shape is flatten without the contents of strings and numbers.
func shape(v resp.Value) []string {
	parts := flatten(v)
	for i, part := range parts {
		if part[0] == ',' || part[0] == '$' {
			parts[i] = part[:1]
		}
	}
	return parts
}

// texts lists the strings and numbers in a reply.
func texts(v resp.Value) (all []string) {
	if v.Kind == resp.Bulk || v.Kind == resp.Double {
		return []string{string(v.Bytes)}
	}
	for element := range v.Elements() {
		all = append(all, texts(element)...)
	}
	return all
}

func sortPairs(parts []string) []string {
	pairs := parts[:1:1]
	for pair := range slices.Chunk(parts[1:], 2) {
		pairs = append(pairs, fmt.Sprint(pair))
	}
	slices.Sort(pairs[1:])
	return pairs
}
