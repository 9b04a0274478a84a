package ingest

import (
	"context"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/rdb"
)

// This file decides what happens to each key. The check, the copy and the comparison all go through it.

// What is wrong with a key, beside what it lacks.
const (
	badTag       = "braces that keep --tag from giving it that tag"
	sameName     = "the same name as another key, once tags are added"
	taken        = "a name that the cluster already has, which --replace would overwrite"
	altered      = "a copy that another client has since changed in the cluster, which --replace would overwrite"
	deleted      = "a copy that another client has since deleted in the cluster, which --replace would bring back"
	needsUpgrade = "fields that expire, which need homestead finish-upgrade"
	busy         = "a name that another client keeps writing to in the cluster"

	cannotBeImported = "These cannot be imported:"
)

// A reading is what the source has for one name in the cluster.
type reading struct {
	name []byte
	*load.Item
	// rival is the other key that would get the name, if there could be one.
	rival *load.Item
	// noticed says that the source had told of a change.
	noticed bool
}

// read asks a running source about some names. Of two keys that would share one, that which has it already keeps it.
func (p *pass) read(ctx context.Context, names [][]byte) ([]*reading, error) {
	var keys [][]byte
	twins := make([]bool, len(names))
	for i, name := range names {
		var untagged []byte
		keys = append(keys, name)
		if untagged, twins[i] = p.Tags.undo(name); twins[i] {
			keys = append(keys, untagged)
		}
	}
	items, err := p.source.server().Read(ctx, keys)
	if err != nil {
		return nil, err
	}
	readings := make([]*reading, len(names))
	for i, name := range names {
		r := &reading{name: name, Item: items[0]}
		if readings[i], items = r, items[1:]; twins[i] {
			if r.rival, items = items[0], items[1:]; !r.Exists() {
				r.Item, r.rival = r.rival, r.Item
			}
		}
	}
	return readings, nil
}

// A task is a name in the cluster, and what it should hold.
type task struct {
	key     []byte // in the source
	want    *rdb.Entry
	doubt   int64 // of its expiry
	claim   claim
	noticed bool
	// change is what it takes.
	change load.Change
}

// admit leaves out the keys that Homestead cannot hold, whose names are then not touched. It returns tasks for the others.
func (p *pass) admit(readings []*reading) (tasks []*task) {
	now, comparison := p.Cluster.Clock().Earliest(), p.comparison.Load()
	for _, r := range readings {
		if r.rival != nil && r.rival.Exists() {
			p.leftOut.set(r.rival.Key, sameName)
		} else if r.rival != nil {
			p.leftOut.set(r.rival.Key, "")
		}
		t := &task{key: r.Key, want: &rdb.Entry{Key: r.name}, doubt: r.Doubt, claim: p.ledger.visit(r.name, comparison.count(r)), noticed: r.noticed}
		comparison.note(r)
		for most := p.doubt.Load(); r.Doubt > most; most = p.doubt.Load() {
			p.doubt.CompareAndSwap(most, r.Doubt)
		}
		obstacle := string(r.Lacks)
		if _, ok := p.Tags.apply(r.Key); r.Lacks == load.Feed || r.Lacks == load.Empty {
			obstacle = ""
		} else if r.Exists() && !ok {
			obstacle = badTag
		} else if r.Type != 0 {
			t.want.ExpiresAt, t.want.Value = r.ExpiresAt, r.Value
			postpone(t.want, p.shift)
			if obstacle = load.Fit(t.want, now); t.want.FieldsExpire() && p.Cluster.Format() < int(engine.DeadlinesSince) {
				obstacle = needsUpgrade
			}
		}
		switch {
		case obstacle != "" && t.claim.made():
			p.leftOut.set(r.Key, obstacle+", of which the cluster keeps an earlier copy")
		case obstacle != "" || t.want.Type == 0 && !t.claim.made():
			p.leftOut.set(r.Key, obstacle)
		case comparison.final() && p.Skip && t.want.Type != 0 && p.leftOut.has(r.Key):
			// It stays out, though it may have shrunk to fit as its fields expire.
		default:
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// postpone moves all of an entry's dates.
func postpone(e *rdb.Entry, millis int64) {
	move := func(at *int64) {
		if *at > 0 {
			*at = load.Later(*at, millis)
		}
	}
	for i := range e.Members {
		move(&e.Members[i].ExpiresAt)
	}
	if move(&e.ExpiresAt); e.Type != rdb.Stream {
		return
	}
	for _, g := range e.Stream.Groups {
		for i := range g.Pending {
			move(&g.Pending[i].DeliveredAt)
		}
		for i := range g.Consumers {
			move(&g.Consumers[i].SeenAt)
			move(&g.Consumers[i].ActiveAt)
		}
	}
}

// plan reads the tasks' names at their homes. It returns those that need a change which the import may make.
func (p *pass) plan(ctx context.Context, tasks []*task) (open []*task, err error) {
	names := make([][]byte, len(tasks))
	for i, t := range tasks {
		names[i] = t.want.Key
	}
	if err := p.settleCreations(ctx, tasks); err != nil {
		return nil, err
	}
	items, err := p.Cluster.Read(ctx, names)
	soon := p.soon()
	for i := 0; i < len(tasks) && err == nil; i++ {
		t, got, obstacle := tasks[i], items[i], ""
		own := !got.Exists() && (t.want.Type == 0 || t.claim.until < soon || t.claim.creation != 0) ||
			got.Type != 0 && (t.claim.covers(got.Digest()) || t.claim.made() && t.claim.covers(load.PartialMark(&got.Entry)))
		switch {
		case !own && t.want.Type == 0 && p.Replace: // which allows overwriting, and not deleting
		case got.Lacks != "":
			obstacle = string(got.Lacks) + " in the cluster"
		case own || p.Replace:
			t.change, open = load.Change{From: got, To: t.want}, append(open, t)
		case !t.claim.made():
			obstacle = taken
		case !got.Exists():
			obstacle, t.claim.until = deleted, math.MaxInt64 // even once the copy would have expired
			p.ledger.set(t.want.Key, t.claim)
		case p.difference(t, got) != "":
			obstacle = altered
		}
		p.leftOut.set(t.key, obstacle)
	}
	return open, err
}

// soon returns a date by which any key that the cluster has let expire was due.
func (j *job) soon() int64 { return j.Cluster.Clock().Latest() + 2*load.ClockSlackMillis }

// settleCreations finds out which keys an interrupted run has made.
func (p *pass) settleCreations(ctx context.Context, tasks []*task) error {
	var changes []*load.Change
	tasks = slices.DeleteFunc(slices.Clone(tasks), func(t *task) bool { return t.claim.creation == 0 || p.CheckOnly })
	for _, t := range tasks {
		changes = append(changes, &load.Change{To: t.want, ID: t.claim.creation})
	}
	ran, err := p.Cluster.Ran(ctx, changes)
	for i := 0; i < len(tasks) && err == nil; i++ {
		t := tasks[i]
		if t.claim.creation = 0; !ran[i] {
			t.claim.until = 0
		}
		p.ledger.set(t.want.Key, t.claim)
	}
	return err
}

// difference says how a key of the cluster is not what it should be, if it is not.
func (j *job) difference(t *task, got *load.Item) string {
	switch {
	case got.Type == 0 && t.want.Type != 0:
		return "no copy in the cluster"
	case got.Type != 0 && t.want.Type == 0:
		return "no original in the source"
	case !t.want.Equal(&got.Value):
		return "another value"
	case !j.hasExpiry(t, got.ExpiresAt):
		return "another time to live"
	}
	return ""
}

// hasExpiry reports whether a copy's expiry is that of its key, as nearly as the source tells.
func (j *job) hasExpiry(t *task, expiresAt int64) bool {
	const driftMillis = 250 // of the source's clock, between two readings of a key
	late := expiresAt - t.want.ExpiresAt
	return late == 0 || t.doubt != 0 && late >= -t.doubt-driftMillis && late <= j.doubt.Load()+driftMillis
}

// mirror makes the cluster's keys what the readings are.
func (p *pass) mirror(ctx context.Context, readings []*reading) error {
	const attempts = 5
	var planned, unplanned []*task
	for _, t := range p.admit(readings) {
		if t.claim.made() || p.leftOut.has(t.key) || p.comparison.Load() != nil {
			unplanned = append(unplanned, t)
		} else { // The name is most likely free, and its home will say if not.
			t.change, planned = load.Change{From: &load.Item{Entry: rdb.Entry{Key: t.want.Key}}, To: t.want}, append(planned, t)
		}
	}
	for range attempts {
		more, err := p.plan(ctx, unplanned)
		if err != nil {
			return err
		}
		if unplanned, err = p.apply(ctx, append(planned, more...)); err != nil || len(unplanned) == 0 {
			return err
		}
		planned = nil
	}
	for _, t := range unplanned {
		p.leftOut.set(t.key, busy)
	}
	return nil
}

// apply makes the changes of some tasks, and returns those that met another client's.
func (p *pass) apply(ctx context.Context, tasks []*task) (refused []*task, err error) {
	soon := p.soon()
	tasks = slices.DeleteFunc(tasks, func(t *task) bool {
		got := t.change.From
		how := p.difference(t, got)
		if how == "" {
			p.settle(&got.Entry)
		} else if !p.expiredOnOneSide(t, got, soon) {
			p.comparison.Load().differs(t, how)
		}
		return how == ""
	})
	// A new key waits for a survey too, if it may be one that was deleted, or if a replica's offset may have to vouch for it.
	always := p.ledger.noted(deletionNote) || slices.ContainsFunc(p.parts, func(part *load.Part) bool { return part.Replicates })
	if needsSurvey := func(t *task) bool { return t.claim.made() || always }; slices.ContainsFunc(tasks, needsSurvey) {
		if sure, err := p.confirm(ctx); err != nil {
			return nil, err
		} else if !sure { // so they are for the next pass
			tasks = slices.DeleteFunc(tasks, needsSurvey)
		}
	}
	changes := make([]*load.Change, len(tasks))
	for i, t := range tasks {
		changes[i], t.change.Force = &t.change, p.Replace && t.want.Type != 0
	}
	err = p.Cluster.Write(ctx, changes, func(changes []*load.Change) error {
		for _, c := range changes {
			if p.ledger.set(c.To.Key, claimFor(c)); c.To.Type == 0 {
				p.ledger.note(deletionNote)
			}
		}
		return p.ledger.flush()
	})
	if err != nil || len(tasks) == 0 {
		return nil, err
	}
	for _, t := range tasks {
		if t.change.Done {
			p.settle(t.want)
			p.written.Add(1)
			continue
		} else if t.change.Begun {
			t.claim = claim{before: t.change.Before, after: t.change.Before, until: math.MaxInt64}
		}
		p.ledger.set(t.want.Key, t.claim)
		refused = append(refused, t)
	}
	return refused, p.ledger.flush()
}

// expiredOnOneSide reports whether a copy differs only in what is due by some date.
func (j *job) expiredOnOneSide(t *task, got *load.Item, date int64) bool {
	if t.want.Type == 0 || got.Type == 0 {
		life := max(lifeOf(t.want), lifeOf(&got.Entry))
		return life != 0 && life < date
	}
	want, copied := t.want.Outliving(date), got.Outliving(date)
	return want.Equal(&copied) && j.hasExpiry(t, got.ExpiresAt)
}

// claimFor returns the claim that holds whether or not a change's next piece is written.
func claimFor(c *load.Change) claim {
	intent := claim{before: c.Before, after: c.After, until: lifeOf(c.To)}
	if !c.Begun && c.From.Type == 0 {
		intent.creation = c.ID
	} else if !c.Begun {
		intent.until = min(intent.until, lifeOf(&c.From.Entry))
	}
	return intent
}

// settle records that the import has made a key so.
func (j *job) settle(e *rdb.Entry) {
	if e.Type == 0 {
		j.ledger.note(deletionNote)
		j.ledger.set(e.Key, claim{})
		return
	}
	digest := e.Digest()
	if j.ledger.set(e.Key, claim{before: digest, after: digest, until: lifeOf(e)}); j.Homes != "" {
		j.ledger.notePartition(e.Key)
	}
}
