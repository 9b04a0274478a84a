package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An Unsettled is a send that is still in its sender's outbox. Only its receiver can tell whether it has run.
type Unsettled struct {
	From   []byte `json:"from"`
	To     []byte `json:"to"`
	Number uint64 `json:"number"`
}

// UnsettledIn lists those among a partition's stored writes that may change a key which fits a pattern. The empty pattern fits all.
func UnsettledIn(effects, pattern []byte) (sends []Unsettled, _ error) {
	for w := range store.Writes(effects) {
		var s event.Send
		if !IsOfSends(w) || !bytes.HasPrefix(w.Key, []byte(outboxPrefix)) {
			continue
		} else if err := event.Decode(w.Value, &s); err != nil {
			return nil, err
		} else if !isPurgeStep(&s) && (len(pattern) == 0 || mayChange(s.Command, pattern)) {
			sends = append(sends, Unsettled{bytes.Clone(s.From), bytes.Clone(s.To), s.Number})
		}
	}
	return sends, nil
}

func mayChange(args [][]byte, pattern []byte) bool {
	spec := Lookup(args[0])
	return spec == nil || spec.Flags&Scripted != 0 || // which may send to any key
		slices.ContainsFunc(spec.Keys(args, nil), func(key []byte) bool { return Matches(pattern, key) })
}

// NotRun returns those of a partition's incoming sends that it has yet to run, by its stored writes.
func NotRun(effects []byte, incoming []Unsettled) []Unsettled {
	ran := map[string]uint64{}
	for w := range store.Writes(effects) {
		if IsOfSends(w) && bytes.HasPrefix(w.Key, []byte(receivedPrefix)) {
			ran[string(w.Key)], _ = binary.Uvarint(w.Value)
		}
	}
	var receiver Runner
	return slices.DeleteFunc(slices.Clone(incoming), func(s Unsettled) bool {
		receiver.env.Partition = s.To
		return s.Number <= ran[string(receiver.receivedKey(s.From))]
	})
}
