package sends

import (
	"bytes"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An Audit matches the steps of sends, in the effects of several shards. Its zero value is ready for use.
type Audit struct {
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
func (a *Audit) Add(effects []byte, doubted bool) {
	if a.made == nil {
		*a = Audit{map[string]arrival{}, map[string]uint64{}, map[arrival]bool{}, map[string]bool{}}
	}
	for w := range store.Writes(effects) {
		var s event.Send
		switch inOutbox := bytes.HasPrefix(w.Key, []byte(layout.OutboxPrefix)); {
		case !Owns(w):
		case inOutbox && w.Put && event.Decode(w.Value, &s) == nil:
			a.made[string(w.Key)] = arrival{string(receivedKeyIn(nil, s.From, s.To)), s.Number}
		case inOutbox && doubted:
			a.settlements[string(w.Key)] = true
		case bytes.HasPrefix(w.Key, []byte(layout.ReceivedPrefix)):
			number, _ := binary.Uvarint(w.Value)
			if a.ran[string(w.Key)] = max(a.ran[string(w.Key)], number); doubted {
				a.runs[arrival{string(w.Key), number}] = true
			}
		}
	}
}

// Broken counts the sends that have run without being made, or been settled without having run. It names a partition that has one.
func (a *Audit) Broken() (sends int, example []byte) {
	note := func(key string) {
		sends++
		example, _ = layout.Owner(0, store.Members, []byte(key))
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
