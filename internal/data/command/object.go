package command

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// An object is a key that the current command has open. The command changes it
// in memory, and the runner saves it if the command succeeds. A command that
// names one key twice must not change both objects.
//
// What a command reads from an object stays valid until the command ends,
// provided that it was read before the object's first change.
type object struct {
	record
	r   *Runner
	key []byte
	// exists says whether the store has the key, and indexed is the deadline that
	// the index of expiring keys has for it.
	exists  bool
	indexed int64
	// space is the one that has the key, if it exists.
	space store.Space
	// counted is how many members the store has for it, and these two describe its record there.
	counted, storedBytes int
	storedChanges        uint8
	// changed says that the object must be saved, and replaced that nothing is left
	// of the stored value.
	changed, replaced bool
	// owned says that payload may be edited in place.
	owned bool
	// retiming, unless nil, is to replace some deadlines of a hash's fields.
	retiming *retiming
	// drafts holds the edited pages, by number.
	drafts map[uint64]draft
	// wasSpread and timedBefore describe the stored value, and fed says that it is a feed's stream.
	wasSpread, timedBefore, fed bool
	// plainPages are those of a feed's stream that have been decompressed.
	plainPages map[uint64]page
	// These are for feeds that match the key: see changes.go.
	matched bool
	feeds   uint16
	edits   []page

	// These buffers outlive the command.
	storeKey, buffer []byte
}

// open looks a key up. A missing key has noKind, and so has an overdue one,
// which is deleted or reported.
func (r *Runner) open(key []byte) *object { return r.lookUp(key, false) }

// openToRemove is open, but also takes a key whose value is lost, as there is no other way to be rid of one.
func (r *Runner) openToRemove(key []byte) *object { return r.lookUp(key, true) }

func (r *Runner) lookUp(key []byte, evenIfLost bool) *object {
	if r.opened == len(r.objects) {
		r.objects = append(r.objects, &object{r: r})
	}
	o := r.objects[r.opened]
	r.opened++
	if r.env.Confined && !r.env.holds(key) {
		r.refuse(errStrayKey)
	}
	if o.key = key; !r.step() {
		return o
	}
	stored, space, found := r.find(o)
	if r.touch(stored); !found || r.refusal != nil {
		return o
	}
	if lost := evenIfLost && store.Unfit(stored); !lost && !o.parse(stored) {
		r.refuse(errDamaged)
		o.record = record{}
		return o
	}
	o.exists, o.space, o.indexed, o.counted = true, space, o.nextDeadline(), o.count
	o.storedBytes, o.storedChanges, o.wasSpread, o.timedBefore = len(o.payload), o.changes, o.spread(), o.hasDeadlines()
	if o.fed = o.isFeed(); o.fed && !r.mayUseFeed() {
		r.refuse(errFeedStream)
	}
	switch {
	case o.indexed == 0 || o.indexed >= r.earliest():
		r.report.Found = true
	case !r.writable:
		if r.report.Overdue = true; o.overdue(r.earliest()) {
			o.record, o.exists = record{}, false
		}
	case o.overdue(r.earliest()):
		r.expired = append(r.expired, key)
		o.removeAs("expired")
	default:
		if r.expired = append(r.expired, key); o.deleteOverdueFields() && r.tx.Err() == nil {
			*o = object{r: r}
			r.opened--
			return r.lookUp(key, evenIfLost)
		}
	}
	return o
}

// holds reports whether a key is in the program's partition, which may be a reserved one.
func (e *Env) holds(key []byte) bool {
	if bytes.Equal(partition.Of(key), e.Partition) {
		return true
	}
	reserved := len(partition.Of(e.Partition)) < len(e.Partition)
	return reserved && bytes.Equal(partition.OfStored(partition.ReservedSlot, key), e.Partition)
}

// openAs opens a key that must be of kind k, or missing. A missing one acts as
// an empty value of that kind.
func (r *Runner) openAs(key []byte, k kind) (*object, error) {
	o := r.open(key)
	if o.exists && o.kind != k {
		return nil, errWrongType
	}
	o.kind = k
	return o, nil
}

// closeObjects saves and releases the open objects.
func (r *Runner) closeObjects() {
	for _, o := range r.objects[:r.opened] {
		if o.changed {
			o.save()
		}
	}
	r.abandonObjects()
}

// abandonObjects releases the open objects without saving them.
func (r *Runner) abandonObjects() {
	for _, o := range r.objects[:r.opened] {
		storeKey, buffer := recycle(o.storeKey), recycle(o.buffer)
		*o = object{}
		o.r, o.storeKey, o.buffer = r, storeKey, buffer
	}
	r.opened = 0
}

func (o *object) save() {
	r := o.r
	if o.retiming != nil {
		o.saveDeadlines()
	}
	switch {
	case !o.kind.mayBeEmpty() && o.count == 0, o.deadline < 0:
		o.remove()
	case len(o.key) > MaxKeyBytes:
		r.refuse(errKeyTooLong)
	case o.kind == stringKind && len(o.payload) > MaxValueBytes:
		r.refuse(errValueTooLong)
	case o.hasDeadlines() && r.env.Format < DeadlinesSince && !o.timedBefore:
		r.refuse(ErrNotUpgraded)
	default:
		o.logValue()
		if o.kind == stringKind && len(o.payload) > chunkBytes && o.exists && !o.replaced {
			o.spreadText()
		}
		r.freed = r.freed || o.count < o.counted
		o.savePages()
		o.index(o.nextDeadline())
		o.version = r.draw()
		space := o.settle()
		r.value = o.appendHead(r.value[:0])
		r.putBoth(space, o.storeKey, r.value, o.payload)
		if !o.exists {
			r.report.Keys.Keys++
		}
	}
}

// settle returns the space to save the key in, and takes its record out of History.
func (o *object) settle() store.Space {
	switch o.changes = 0; {
	case !o.exists && o.historic():
		return store.History
	case !o.exists || o.space != store.History:
		return store.Records
	}
	o.r.delete(store.History, o.storeKey) // even if it stays, as that counts its old entry as garbage
	// A key without a tag has no list, and so is expensive to find there for each change.
	if len(partition.Of(o.key)) == len(o.key) || !o.staysHistory(o.storedChanges, o.storedBytes) {
		return store.Records
	}
	o.changes = o.storedChanges + 1
	return store.History
}

// remove deletes the key at once.
func (o *object) remove() { o.removeAs("del") }

func (o *object) removeAs(op string) {
	o.become(noKind)
	o.index(0)
	if o.exists {
		o.logRemoval(op)
		o.r.delete(o.space, o.storeKey)
		o.r.report.Keys.Keys--
		o.r.freed, o.r.removed = true, append(o.r.removed, KeyHash(o.key))
	}
	o.exists, o.changed = false, false
}

// become replaces the value with an empty one of kind k, which does not expire.
func (o *object) become(k kind) {
	if r := o.r; o.spread() && r.step() {
		r.key = appendID(r.key[:0], o.id)
		r.tx.DropMembers(r.key)
	}
	o.record = record{kind: k}
	o.changed, o.replaced, o.owned, o.drafts, o.retiming = true, true, false, nil, nil
}

// expireAt sets the deadline. One that has come makes save delete the key.
func (o *object) expireAt(deadline int64) {
	if deadline <= o.r.earliest() {
		deadline = -1
	}
	o.deadline, o.changed = deadline, true
}

// index brings the index of expiring keys up to date.
func (o *object) index(deadline int64) {
	r := o.r
	if deadline == o.indexed {
		return
	}
	if o.indexed != 0 {
		r.key = appendDeadlineKey(r.key[:0], o.indexed, o.key)
		r.delete(store.Members, r.key)
		r.report.Keys.Expiring--
	}
	if deadline != 0 {
		r.key = appendDeadlineKey(r.key[:0], deadline, o.key)
		r.put(store.Members, r.key, nil)
		r.report.Keys.Expiring++
	}
	o.indexed = deadline
}

// setPayload replaces the payload with bytes that the object does not own.
func (o *object) setPayload(b []byte) { o.payload, o.owned, o.changed = b, false, true }

// own makes the payload editable, with room to grow.
func (o *object) own() {
	if !o.owned {
		o.buffer = append(slices.Grow(o.buffer[:0], len(o.payload)+packedBytes), o.payload...)
		o.payload, o.owned, o.changed = o.buffer, true, true
	}
}
