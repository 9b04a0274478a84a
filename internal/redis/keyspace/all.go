package keyspace

import (
	"errors"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A Walk goes over all of a development cluster's keys, as this region has them, for KEYS and FLUSHALL.
// Nothing paces it. Its errors are replies.
type Walk struct {
	// Do returns once some calls have ended.
	Do     func([]*call.Call)
	Stream call.Stream
}

// Keys returns those that match a pattern.
func (w Walk) Keys(pattern []byte) (keys [][]byte, err error) {
	err = w.scan(pattern, func(found, overdue [][]byte) error {
		keys = append(keys, found...)
		calls := w.each(call.Read, "exists", overdue) // their homes may have renewed them
		for i, k := range calls {
			if reply, err := replyOf(k); err != nil {
				return err
			} else if reply.Int > 0 {
				keys = append(keys, overdue[i])
			}
		}
		return nil
	})
	return keys, err
}

// Flush deletes every key but the streams of feeds.
func (w Walk) Flush() error {
	return w.scan([]byte("*"), func(found, overdue [][]byte) error {
		for _, k := range w.each(call.Write, "del", slices.Concat(found, overdue)) {
			if _, err := replyOf(k); err != nil && (k.Outcome != call.Answered || !strings.HasPrefix(string(k.Program.Commands[0][1]), "feed:{")) {
				return err
			}
		}
		return nil
	})
}

func (w Walk) scan(pattern []byte, visit func(found, overdue [][]byte) error) error {
	for cursor := []byte("0"); ; {
		args := [][]byte{[]byte("scan"), cursor, []byte("match"), pattern, []byte("count"), []byte("1000")}
		slot, err := command.SurveySlot(args)
		if err != nil {
			return err
		}
		k := &call.Call{Request: call.Request{Kind: call.Survey, Stream: w.Stream, Slot: slot, Program: command.Program{Commands: [][][]byte{args}}}}
		w.Do([]*call.Call{k})
		step, err := replyOf(k)
		if err != nil {
			return err
		}
		cursor = step.Next().Bytes
		if err := visit(texts(step.Next()), texts(step.Next())); err != nil || string(cursor) == "0" {
			return err
		}
	}
}

// each runs a command on each of some keys.
func (w Walk) each(kind call.Kind, name string, keys [][]byte) (calls []*call.Call) {
	for _, key := range keys {
		calls = append(calls, &call.Call{Request: call.Request{
			Kind: kind, Stream: w.Stream, NoMove: true, Partition: partition.Of(key), Slot: partition.Slot(partition.Of(key)),
			Program: command.Program{Commands: [][][]byte{{[]byte(name), key}}},
		}})
	}
	w.Do(calls)
	return calls
}

func replyOf(k *call.Call) (resp.Value, error) {
	if k.Outcome != call.Answered {
		return resp.Value{}, errors.New("UNKNOWN " + string(k.Reply))
	}
	reply, _, err := resp.ParseReply(k.Reply)
	if reply.Kind == resp.Error {
		err = errors.New(string(reply.Bytes))
	}
	return reply, err
}

func texts(array resp.Value) (all [][]byte) {
	for v := range array.Elements() {
		all = append(all, v.Bytes)
	}
	return all
}
