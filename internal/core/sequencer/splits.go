package sequencer

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/event"
)

// serves reports whether the lane may write to a slot. It stops with the entry that closes that, before any replica has applied it.
func (s *Sequencer) serves(slot topology.Slot) bool { return slot < min(s.Splits.End, s.closed) }

// takeStep is execute for a step of a split. Its effects bypass the transaction, as no call can read their slots meanwhile.
func (s *Sequencer) takeStep(t *task, now time.Duration) status {
	env := s.Env.ProgramEnv(t.Request, now)
	l := split.Lane{
		Cluster: s.Cluster, Shard: s.Shard, Next: s.nextPosition(), Applied: s.Log.AllApplied(),
		Date: time.Duration(env.NowMillis) * time.Millisecond, Full: env.Full != "",
	}
	if env.Undated {
		l.Date = 0
	}
	step, err := l.Run(&s.tx, t.Request)
	if s.tx.Err() != nil {
		return needsLoad
	} else if err != nil {
		return s.refuse(err.Error())
	}
	s.result.Reply = resp.AppendBulk(s.result.Reply, step.Reply)
	outcome, fits := s.fit(t, s.tx.WrittenBytes()+len(step.Events)+len(step.Effects))
	if fits {
		s.step, s.feeds.events = step, step.Events
	}
	return outcome
}

// commitStep adds the rest of that to the next entry. Users may be waiting for every region to have it.
func (s *Sequencer) commitStep(record []byte) {
	var r split.Record
	s.must(event.Decode(record, &r))
	s.closed, s.entry.Effects = r.End(s.Cluster), append(s.entry.Effects, s.step.Effects...)
	for id, position := range s.step.After {
		if lane.ID(id) != s.Lane {
			s.name(lane.ID(id), position)
		}
	}
	if len(s.step.Effects) == 0 {
		s.entry.waiting = 1<<len(s.Cluster.Regions) - 1
	}
	s.step = split.Result{}
}
