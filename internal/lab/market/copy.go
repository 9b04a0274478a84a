package market

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// A Copy is some keys, rebuilt from a feed by the rules in the manual.
type Copy map[string]*Value

// A Value is one key's.
type Value struct {
	Type, Expires, Text string
	Elements            []string
	Members             map[string]string
}

// Strings returns the elements of a reply.
func Strings(array resp.Value) (all []string) {
	for element := range array.Elements() {
		all = append(all, string(element.Bytes))
	}
	return all
}

func field(fields []string, name string) string {
	for pair := range slices.Chunk(fields, 2) {
		if pair[0] == name {
			return pair[1]
		}
	}
	return ""
}

// Apply takes an entry's fields and values.
func (c Copy) Apply(fields []string) error {
	key, op := field(fields, "key"), field(fields, "op")
	switch {
	case op == "del" || op == "expired":
		delete(c, key)
		return nil
	case op == "set":
		c[key] = &Value{Type: field(fields, "type"), Members: map[string]string{}}
	case c[key] == nil: // a snapshot has yet to reach it
		return nil
	}
	v, added := c[key], []string(nil)
	v.Expires = field(fields, "expires")
	for pair := range slices.Chunk(fields, 2) {
		switch sign, name := pair[0][0], pair[0][1:]; {
		case sign == '+' && v.Type == "list":
			added = append(added, pair[1])
		case sign == '+':
			v.Members[name] = pair[1]
		case sign == '-' && v.Type == "stream":
			maps.DeleteFunc(v.Members, func(member, _ string) bool { return strings.HasPrefix(member, name+" ") })
		case sign == '-':
			delete(v.Members, name)
		}
	}
	at, _ := strconv.Atoi(field(fields, "at"))
	cut, _ := strconv.Atoi(field(fields, "cut"))
	if text := field(fields, "value"); v.Type == "string" {
		v.Text += strings.Repeat("\x00", max(at+len(text)-len(v.Text), 0))
		v.Text = v.Text[:at] + text + v.Text[at+len(text):]
	} else if at+cut > len(v.Elements) {
		return fmt.Errorf("the feed cuts %d elements at %d of %s, which it has given only %d", cut, at, key, len(v.Elements))
	} else {
		v.Elements = slices.Replace(v.Elements, at, at+cut, added...)
	}
	return nil
}
