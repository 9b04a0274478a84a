package router

import (
	"bytes"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
)

// intercept is Intercept for a call that is alone in its frame.
func (r *rig) intercept(m *Dispatch) (answered bool) {
	records := new(Records)
	records.Add(r.shard, m)
	return r.shard.Intercept(0, m, records, new(Outcome))
}

func dispatchOf(kind call.Kind, text string) *Dispatch {
	m, args := new(Dispatch), bytes.Fields([]byte(text))
	c := &m.Call
	c.Kind, c.Stream, c.Partition, c.Program.Commands = kind, 7, partition.Of(args[1]), [][][]byte{args}
	c.Slot = partition.Slot(c.Partition)
	return m
}

func TestARecordAnswersNoReadThatIsBehindAnotherCall(t *testing.T) {
	r := newRig(t)
	r.lead(self, 1)
	r.intercept(dispatchOf(call.Write, "set earlier 1"))
	frame := []struct {
		*Dispatch
		fromRecord bool
	}{
		{dispatchOf(call.Read, "get earlier"), false},
		{dispatchOf(call.Read, "get a"), true},
		{dispatchOf(call.Write, "set a 1"), false},
		{dispatchOf(call.Read, "get a"), false},
		{dispatchOf(call.BoundedRead, "get b"), true},
		{dispatchOf(call.Read, "mget b {b}2"), false}, // which may show something newer
		{dispatchOf(call.Read, "get b"), false},
		{dispatchOf(call.StrongRead, "get c"), false},
		{dispatchOf(call.Read, "get d"), true},
	}
	records := new(Records)
	for _, m := range frame {
		l, _ := records.Add(r.shard, m.Dispatch)
		l.Ready = l.Plain
	}
	for i, m := range frame {
		var outcome Outcome // the rig's replica leaves its reply empty
		r.shard.Intercept(0, m.Dispatch, records, &outcome)
		if fromRecord := string(outcome.Result.Reply) == "$-1\r\n"; fromRecord != m.fromRecord {
			t.Errorf("call %d had the reply %q", i, outcome.Result.Reply)
		}
	}
}
