package group

import (
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/provenance"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// Damage to the disk leaves holes in the logs that share it. Each entry names the one before
// it, so a replay finds a log as a series of runs. A hole before the checkpoint costs nothing.
// One after it cuts the later runs off, and these are kept for mending (mend.go).
//
// No entry would show that a log's last ones are gone. So every log's end is noted on the
// disk from time to time. A replica that finds less than it had remembers how far it had got,
// in the same notes, until it has caught up with an established generation. Until then it
// is not trusted, and may keep its cell from going on: see Group.Damaged.

// unknownEnd is how far a log may have reached, if nothing says.
var unknownEnd = Point{Term: math.MaxUint64, Index: math.MaxUint64}

// findings are what a replay has learnt of a log, beyond its entries.
type findings struct {
	end      Point        // by the last note, or entry that is not provisional
	seenAt   wal.Location // where that lies
	damageAt wal.Location // the disk's last damage, if any
	echo     echo
	carried  int // one past the index of the last remnant that had been carried
}

// Replay takes a record that is on the disk. An entry replaces any that it overwrote.
func (l *Log) Replay(h Header, at wal.Location) {
	if h.class == memoryNote {
		l.memory, l.memoryAt = h.memory, at
		return
	} else if h.class.ofRemnant() {
		l.replayRemnant(h, at)
		return
	}
	l.found.seenAt = at
	switch h.class {
	case endNote:
		l.found.end, l.lost = h.Point, Point{}
	case lossNote:
		l.lost = h.Point
	default:
		if prev := (Point{Term: h.PrevTerm, Index: h.Point.Index - 1}); prev != l.last() {
			l.continueAfter(prev)
		}
		if l.replayEcho(h, at) {
			return
		}
		l.keepAfter(h.Point.Index - 1)
		if l.add(h, at); h.class <= recovered {
			l.found.end = h.Point
		}
	}
}

// Repeats reports whether a record is an entry that the replay has met already, or a remnant that was carried.
func (l *Log) Repeats(h Header) bool {
	return h.class <= blank && l.find(h.Point) != nil || h.class.ofRemnant()
}

// Replayed ends the replay, and says where the disk's last damage lies.
func (l *Log) Replayed(damage wal.Location) {
	l.found.damageAt = damage
	if places := l.found.echo.places; len(places) > 0 {
		l.echoAt = places[len(places)-1]
	}
}

// continueAfter turns to the run that the entry after a point belongs to. A mend writes entries
// anew, so if it is damaged in turn, several runs hold them. The log went on from the one that
// reaches furthest back.
func (l *Log) continueAfter(p Point) {
	if !l.holds(p) {
		l.switchTo(p)
	}
	for i := len(l.strays) - 1; i >= 0; i-- {
		if r := l.strays[i]; r.holds(p) && r.base.Index < l.base.Index {
			l.strays = slices.Delete(l.strays, i, i+1)
			l.setAsideFor(r)
		}
	}
}

// switchTo sets the present run aside, for the latest that holds a point or else a new one.
func (l *Log) switchTo(p Point) {
	l.setAsideFor(run{base: p})
	for i, r := range slices.Backward(l.strays) {
		if r.holds(p) {
			l.run, l.strays = r, slices.Delete(l.strays, i, i+1)
			return
		}
	}
}

func (l *Log) setAsideFor(next run) {
	if len(l.entries) > 0 {
		l.strays = append(l.strays, l.run)
	}
	l.run = next
}

// judgeLog makes the log continue the checkpoint, and works out what it has lost. It reports
// whether the two belong together. Without damage, they part only in a rebuild.
func (g *Group) judgeLog(checkpointLost bool, mark provenance.AckWatermark, marked bool) (matched bool) {
	l, found := g.log, g.log.found
	// Nothing else shows that a log's oldest files are gone, or the checkpoint that had taken their place.
	beheaded := l.base.Index > g.applied.Index && (g.applied.Index > 0 || found.end != Point{}) ||
		len(l.entries) == 0 && found.end.Index > g.applied.Index && g.applied.Before(found.end)
	damaged := checkpointLost || beheaded || found.damageAt != wal.Location{}
	matched = l.holds(g.applied) || l.last().Before(g.applied)
	if !l.holds(g.applied) {
		if !damaged && l.lost == (Point{}) {
			l.dropStrays()
		}
		l.switchTo(g.applied)
	}
	if damaged {
		end := found.end
		switch {
		case marked && g.covers(mark):
		case mark.Trust == provenance.Unbroken: // so its last entry is not provisional
			end = logpos.Latest(end, mark.Last)
		case !checkpointLost && end == Point{} && g.standing.Index == 0: // it had yet to be founded or filled
		case !found.damageAt.Before(found.seenAt):
			end = unknownEnd
		}
		l.lost = logpos.Latest(l.lost, end)
	}
	if !g.establishedUpTo(l.last().Index).Before(l.lost) || l.holds(l.lost) || mark.Trust == provenance.Unbroken && g.covers(mark) {
		l.lost = Point{}
		l.dropStrays()
	} else {
		g.logger.Warn("damage has cost the replica part of its log, which it will fetch again", "sound_up_to", l.last().Index)
		l.recallStrays()
		g.NoteEnd()
		g.env.AfterSync(func() {})
	}
	l.dropCopies()
	return matched || damaged && l.lost == Point{}
}

// NoteEnd appends a note of how far the log has reached. The host calls it for every group,
// soon after any has appended entries.
func (g *Group) NoteEnd() {
	g.noteMemory()
	l := g.log
	h := Header{Shard: l.shard, Point: g.establishedUpTo(l.last().Index), class: endNote}
	if g.lacking() {
		h.Point, h.class = l.lost, lossNote
	}
	l.write(h, nil)
}

// NoteVacant appends such a note for a shard that has no replica on this node.
func (l *Log) NoteVacant() {
	l.disk.Append(wire.Append(nil, &Header{Shard: l.shard, class: endNote}), nil)
}

// lacking reports whether the replica has yet to get back what damage has cost it.
func (g *Group) lacking() bool { return g.log.lost != Point{} }

// tickDamage forgets a loss that has been made good, or that the group has got over.
func (g *Group) tickDamage() {
	if l := g.log; g.lacking() && (l.holds(l.lost) || g.sure() && !g.Provisional() || g.Erased()) {
		l.lost, l.strays, g.mend = Point{}, nil, nil
		g.NoteEnd()
	}
}
