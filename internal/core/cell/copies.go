package cell

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
)

// replica presents a Cell to its receiver.
type replica struct{ *Cell }

func (r replica) Unsound() bool                   { return r.unsound() }
func (r replica) NeedsMending() bool              { return r.damage.foundAt != 0 }
func (r replica) Saturated() bool                 { return machine(r).Saturated() }
func (r replica) MaySave() bool                   { return r.maySave(r.env.Now()) }
func (r replica) Saved() bool                     { return !r.saving.busy && !r.saving.due }
func (r replica) SaveSoon()                       { r.saving.due = true }
func (r replica) Encode(lanes *lane.State) []byte { return r.encodeCheckpoint(lanes) }
func (r replica) Adopt(lanes *lane.State)         { r.adopt(lanes) }
func (r replica) SetAside(successor *lane.State)  { r.setAside(successor) }
func (r replica) Must(err error)                  { r.must(err) }

func (r replica) Decode(data []byte) *receiver.Checkpoint {
	cp := r.emptyCheckpoint(group.Members{})
	r.must(r.decodeCheckpoint(data, cp))
	return cp
}

func (r replica) ReadBack(sources []lane.Source, maxBytes int, done func(lane.Archive)) {
	r.readBack(sources, maxBytes, done)
}

func (r replica) Install(cp *receiver.Checkpoint, done func()) {
	r.damage.foundAt = 0
	r.save(cp, func() {
		done()
		r.noteSaved(cp.Group.Applied.Index)
		r.group.Restore(cp.Group)
		r.lanes.Forget(lane.Source(r.log.First()))
	})
}

func (l *leader) Link(region topology.Region) *flow.Link { return l.env.Link(region) }
func (l *leader) Load()                                  { l.load.Begin() }

// LearnerStalled reports whether the replica knows that its cell's learner cannot join.
func (c *Cell) LearnerStalled() bool {
	return c.receiver.Declines(c.env.Now()) || c.group.LearnerSilent()
}

// groupEnv keeps a new member that has no room for a copy from catching up by the log, too.
type groupEnv struct {
	Env
	cell *Cell
}

func (e groupEnv) DiskStalled() bool { return e.Env.DiskStalled() || e.cell.receiver.HeldBack() }
