package activity

import (
	"fmt"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// AddCall notes a call as one on its first key.
func (s *Samples) AddCall(now time.Duration, k *call.Call) {
	key := k.Partition
	if len(k.Program.Commands) > 0 && k.Program.Mode != command.Versions {
		if first := firstKey(k.Program.Commands[0]); first != nil {
			key = first
		}
	}
	if k.Kind != call.Survey {
		s.Add(now, key, k.Slot, k.Kind.Changes())
	}
}

func firstKey(args [][]byte) []byte {
	if spec := command.Lookup(args[0]); spec != nil {
		if keys := spec.Keys(args, make([][]byte, 0, 4)); len(keys) > 0 {
			return keys[0]
		}
	}
	return nil
}

// Outline returns a request's name, and the names and first keys of its first commands.
func Outline(spec *command.Spec, p *command.Program) []string {
	const shown = 8
	words := []string{strings.ToUpper(spec.Name)}
	if p.Mode == command.Versions {
		return append(words, string(clip(p.Commands[0][0])))
	}
	for _, args := range p.Commands[:min(len(p.Commands), shown)] {
		if p.Mode != command.Single {
			words = append(words, strings.ToUpper(string(args[0])))
		}
		more := len(args) - 1
		if key := firstKey(args); key != nil {
			words, more = append(words, string(clip(key))), more-1
		}
		if more > 0 {
			words = append(words, fmt.Sprintf("... (%d more arguments)", more))
		}
	}
	if more := len(p.Commands) - shown; more > 0 {
		words = append(words, fmt.Sprintf("... (%d more commands)", more))
	}
	return words
}

func clip(word []byte) []byte {
	const shownBytes = 128
	return word[:min(len(word), shownBytes)]
}

// Reply returns that of SLOWLOG GET, with up to so many entries, or with all for -1.
func (l *SlowLog) Reply(count int) resp.List {
	reply := resp.List{}
	for i, e := range l.Entries() {
		if i == count {
			break
		}
		var words resp.List
		for _, word := range e.Words {
			words = append(words, word)
		}
		reply = append(reply, resp.List{e.ID, int(e.At.Unix()), int(e.Took.Microseconds()), words, e.Client, e.ClientName})
	}
	return reply
}
