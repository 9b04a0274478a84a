package group

import (
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

// Releases before format 6 noted no place, so nothing shows whether one of their folders is a clone that is out of
// date. It is taken at its word, as they took it, but only until the cluster's format rises. The format waits for
// every replica to have noted its place, so a folder that then has none is from before the upgrade, and has forgotten.
//
// v0.6.0 is upgraded without a stop, and so without a reboot. Its folders count only while their marks vouch
// for them, and no other region knows better.
//
// A replica may not know the format when it starts. It notes its place only once it has caught up and its cell is
// endorsed, which takes word from another region, and that comes in the cluster's format.

// judgeAge is for a start. A folder of a later founding has been restored, if it has no place.
func (g *Group) judgeAge() {
	own := g.marks.Imprint()
	g.unplaced = own.Placed() && !g.log.memory.Imprint.Placed() && founding.ID(own.Founding).Format() < 6
}

// mayHaveBeenCloned reports that v0.6.0 has served from these very files, and may have gone on with a clone of them.
func (g *Group) mayHaveBeenCloned() bool {
	noted := g.log.memory.Imprint
	return g.unplaced && !noted.Placed() && noted.Files != 0 && !g.copied()
}

// Unplaced reports that the replica would have forgotten, if the format rose now.
func (g *Group) Unplaced() bool { return g.unplaced && !g.log.memory.Forgot }

// watchFormat must come before the replica acts on anything that was sent in format 6.
func (g *Group) watchFormat() {
	doubted := g.mayHaveBeenCloned() && g.applied.Index >= g.inherited && g.machine.InDoubt() // as the log may end an earlier doubt
	if g.Unplaced() && (g.format.Version() >= 6 || doubted) {
		g.logger.Warn("the folder has not served since the cluster was upgraded, so it may be out of date")
		g.forget()
		g.setMark(provenance.Broken, g.mark.Last)
		g.life = g.nonce() // as it is no longer as it described itself
		g.startRejoin()
	}
}

// notePlace ends all that.
func (g *Group) notePlace() {
	m := &g.log.memory
	switch {
	case !g.unplaced:
	case m.Imprint.Placed():
		g.unplaced = g.memoriesUnsaved > 0
	case !m.Forgot && g.raft != nil && g.mark.Trust == provenance.Unbroken && g.Endorsed():
		m.Imprint = g.marks.Imprint()
		g.saveMemory()
	}
}
