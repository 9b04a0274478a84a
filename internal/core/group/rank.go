package group

// A generation is provisional until it is known to lack nothing that matters. Its leader
// then establishes it, with an entry that changes the members to what they are. A
// provisional generation has no other such entry, so a log can be ranked unapplied.

// class says how an entry counts toward its log's standing.
type class uint8

const (
	established class = iota
	// recovered is the entry with which the machine established a generation.
	recovered
	provisional
	// blank is a provisional entry without data, as each leader appends. A generation
	// that only waited leaves nothing else, and so can be given up without a rebuild.
	blank
	// These are not entries. They say where a log ends, and where it did before it was damaged.
	endNote
	lossNote
	// Nor is this, which holds the replica's Memory.
	memoryNote
	// These are entries that the log has given up, as they are carried forward: a run's first, and its others.
	remnantStart
	remnantRest
	// strayStart takes the place of remnantStart, for a run that damage has cut off. It needs format 7.
	strayStart
)

func (c class) ofRemnant() bool { return c == remnantStart || c == remnantRest || c == strayStart }

// Establish is Propose for data that makes the log supersede all others. It reports
// false, and does nothing, while a change of members or an earlier call is under way.
func (g *Group) Establish(data []byte) bool {
	return !g.leader.changing && g.proposeChange(change{g.members, data})
}

// Provisional reports whether the replica has yet to apply the establishment of its generation.
func (g *Group) Provisional() bool { return g.standing.Term.Generation() != g.term.Generation() }

// Endorsed reports whether the machine has established the present generation, or has since called Endorse in it.
// Only the members' memories keep that call, and so it ends with the generation.
func (g *Group) Endorsed() bool {
	return g.standing.RecoveryGeneration == g.term.Generation() || g.endorsed == g.term.Generation()
}

// Endorse notes that no later generation has been established by the same members on other machines.
func (g *Group) Endorse() { g.endorsed = g.term.Generation() }

// established reports whether the replica's log has that entry, committed or not.
func (g *Group) established() bool {
	return g.establishedUpTo(g.log.last().Index).Term.Generation() == g.term.Generation()
}

// establishedUpTo returns the last point up to an unapplied index that is not provisional.
func (g *Group) establishedUpTo(index Index) Point {
	return g.lastOf(recovered, index, g.standing.Point)
}

// lastKept returns the log's last point that is not blank.
func (g *Group) lastKept() Point { return g.lastOf(provisional, g.log.last().Index, g.kept) }

// lastOf returns the last point up to an index that is of some class or an earlier one.
// Among the applied entries, that is the given point.
func (g *Group) lastOf(most class, index Index, applied Point) Point {
	for ; index > g.applied.Index; index-- {
		if g.log.classAt(index) <= most {
			return g.log.pointAt(index)
		}
	}
	return applied
}

// logStanding returns the standing of the whole log.
func (g *Group) logStanding() LogRank {
	s := LogRank{RecoveryGeneration: g.standing.RecoveryGeneration, Point: g.establishedUpTo(g.log.last().Index)}
	for index := s.Index; index > g.applied.Index; index-- {
		if g.log.classAt(index) == recovered {
			s.RecoveryGeneration = g.log.pointAt(index).Term.Generation()
			break
		}
	}
	return s
}

// noteApplied moves on to the next entry.
func (g *Group) noteApplied(at Point) {
	g.applied = at
	switch g.log.classAt(at.Index) {
	case recovered:
		g.standing, g.kept = LogRank{RecoveryGeneration: at.Term.Generation(), Point: at}, at
	case established:
		g.standing.Point, g.kept = at, at
	case provisional:
		g.kept = at
	}
}

// dropBlanks ends the log at lastKept. No checkpoint covers more.
func (g *Group) dropBlanks() {
	last := g.lastKept()
	g.log.truncate(last.Index)
	if last.Index < g.applied.Index {
		g.applied = last
	}
}
