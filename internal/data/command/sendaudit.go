package command

import (
	"bytes"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A SendAudit matches the steps of sends, in the effects of several shards. Its zero value is ready for use.
type SendAudit struct {
	// made has each send by its key in the outbox, and ran the last number under each of the receivers' keys.
	made map[string]arrival
	ran  map[string]uint64
	// These are the steps whose earlier ones must be found.
	runs        map[arrival]bool
	settlements map[string]bool
}

// An arrival is what a receiver stores as it runs a send.
type arrival struct {
	key    string
	number uint64
}

// Add takes an entry's effects, in any order. If doubted, the steps in them will be checked.
func (a *SendAudit) Add(effects []byte, doubted bool) {
	if a.made == nil {
		*a = SendAudit{map[string]arrival{}, map[string]uint64{}, map[arrival]bool{}, map[string]bool{}}
	}
	for w := range store.Writes(effects) {
		var s event.Send
		switch inOutbox := bytes.HasPrefix(w.Key, []byte(outboxPrefix)); {
		case !IsOfSends(w):
		case inOutbox && w.Put && event.Decode(w.Value, &s) == nil:
			receiver := Runner{run: run{env: Env{Partition: s.To}}}
			a.made[string(w.Key)] = arrival{string(receiver.receivedKey(s.From)), s.Number}
		case inOutbox && doubted:
			a.settlements[string(w.Key)] = true
		case bytes.HasPrefix(w.Key, []byte(receivedPrefix)):
			number, _ := binary.Uvarint(w.Value)
			if a.ran[string(w.Key)] = max(a.ran[string(w.Key)], number); doubted {
				a.runs[arrival{string(w.Key), number}] = true
			}
		}
	}
}

// Broken counts the sends that have run without being made, or been settled without having run. It names a partition that has one.
func (a *SendAudit) Broken() (sends int, example []byte) {
	note := func(key string) {
		sends++
		example, _ = Owner(0, store.Members, []byte(key))
	}
	made := map[arrival]bool{}
	for _, d := range a.made {
		made[d] = true
	}
	for d := range a.runs {
		if !made[d] {
			note(d.key)
		}
	}
	for key := range a.settlements {
		if d, found := a.made[key]; !found || a.ran[d.key] < d.number {
			note(key)
		}
	}
	return sends, example
}
