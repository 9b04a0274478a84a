package sends

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
)

// The record of a failure keeps so much of its error. If it has to be abridged, it keeps as much of each of its first few words.
const keptBytes, keptWords = 1 << 10, 32

// failureOf returns the command that records a send in its sender's stream.
func failureOf(s *event.Send, cause string, asSent func([][]byte, int) []byte) [][]byte {
	words := failureWords(event.ErrorsKeyOf(s.From), "from", string(s.From), "to", string(s.To), "time", strconv.FormatInt(s.AtMillis, 10), "error", cause[:min(len(cause), keptBytes)])
	for i := range s.Command {
		words = append(words, strconv.AppendInt(nil, int64(i), 10), asSent(s.Command, i))
	}
	return words
}

// GiveUp returns what event.Abandon takes in place of a send. That is abridged if it is large, or if it must be.
func GiveUp(s event.Send, cause string, abridge bool, asSent func([][]byte, int) []byte) event.Send {
	if IsFailure(&s, []byte(event.ErrorsKey)) {
		return s
	} else if !IsFailure(&s, event.ErrorsKeyOf(s.To)) {
		s.Command = failureOf(&s, "ERR "+cause, asSent)
	}
	if abridge || s.Size() > engine.PieceBytes {
		s.Command = slices.Clone(s.Command[:min(len(s.Command), failureError+1+2*keptWords)])
		for i := failureError; i < len(s.Command); i++ {
			s.Command[i] = s.Command[i][:min(len(s.Command[i]), keptBytes)]
		}
		s.Command = append(s.Command, []byte("omitted"), []byte("1"))
	}
	return s
}

// A failure is an XADD, with these among its words.
const failureTo, failureTime, failureError = 6, 8, 10

// takeBack stores a send that has failed, unless its sender has been erased since it was sent.
func takeBack(tx *engine.Tx, commands Commands, s *event.Send) {
	fields := []string{"from", string(s.To), "to", string(s.Command[failureTo]), "time", string(s.Command[failureTime])}
	if sentAt, _ := engine.ParseInt(s.Command[failureTime]); sentAt <= tx.ErasedAt() {
		fields = append(fields, "erased", "1")
	} else if key, err := storeFailure(commands, s.Command); err != nil {
		fields = append(fields, "error", err.Error())
	} else {
		fields = append(fields, "key", string(key))
	}
	Post(tx, []byte(event.ErrorsKey), failureWords([]byte(event.ErrorsKey), fields...))
}

// storeFailure uses a spare stream if someone has put another value in the usual one's place. Waiting would stop all other sends to the sender.
func storeFailure(commands Commands, words [][]byte) (key []byte, err error) {
	if err = commands.Run(words); err != nil {
		words = slices.Clone(words)
		words[1] = append(slices.Clip(words[1]), ":spare"...)
		err = commands.Run(words)
	}
	return words[1], err
}

func failureWords(key []byte, fields ...string) [][]byte {
	words := [][]byte{[]byte("xadd"), key, []byte("*")}
	for _, word := range fields {
		words = append(words, []byte(word))
	}
	return words
}

// IsFailure reports whether a send records another's failure in the stream with some key.
func IsFailure(s *event.Send, key []byte) bool {
	if len(s.Command) <= failureTime || len(s.Command)%2 == 0 {
		return false
	}
	start := failureWords(key, "from")
	return slices.EqualFunc(s.Command[:len(start)], start, bytes.Equal)
}
