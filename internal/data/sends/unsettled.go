package sends

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An Unsettled is a send that is still in its sender's outbox. Only its receiver can tell whether it has run.
type Unsettled struct {
	From   []byte `json:"from"`
	To     []byte `json:"to"`
	Number uint64 `json:"number"`
}

// UnsettledIn lists those among a partition's stored writes whose commands are wanted.
func UnsettledIn(effects []byte, wanted func(args [][]byte) bool) (sends []Unsettled, _ error) {
	for w := range store.Writes(effects) {
		var s event.Send
		if !Owns(w) || !bytes.HasPrefix(w.Key, []byte(layout.OutboxPrefix)) {
			continue
		} else if err := event.Decode(w.Value, &s); err != nil {
			return nil, err
		} else if !isPurgeStep(&s) && wanted(s.Command) {
			sends = append(sends, Unsettled{bytes.Clone(s.From), bytes.Clone(s.To), s.Number})
		}
	}
	return sends, nil
}

// NotRun returns those of a partition's incoming sends that it has yet to run, by its stored writes.
func NotRun(effects []byte, incoming []Unsettled) []Unsettled {
	ran := map[string]uint64{}
	for w := range store.Writes(effects) {
		if Owns(w) && bytes.HasPrefix(w.Key, []byte(layout.ReceivedPrefix)) {
			ran[string(w.Key)], _ = binary.Uvarint(w.Value)
		}
	}
	return slices.DeleteFunc(slices.Clone(incoming), func(s Unsettled) bool {
		return s.Number <= ran[string(receivedKeyIn(nil, s.From, s.To))]
	})
}
