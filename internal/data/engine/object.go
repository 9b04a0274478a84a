package engine

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// ErrFeedStream refuses a client's write to one.
const ErrFeedStream Error = "ERR the key is a feed's stream, which can only be read; HS.FEED DROP deletes it"

// mayUseFeed reports whether the running command may open a feed's stream.
func (tx *Tx) mayUseFeed() bool {
	others := []string{"xreadgroup", "xack", "xgroup", "xclaim", "xautoclaim", "hs.erase", "hs.load"} // the last two pass it over
	return tx.Writer == "" || slices.Contains(others, tx.Writer)
}

// Persist removes the deadline, and reports whether there was one.
func (o *Object) Persist() bool {
	if o.Deadline == 0 {
		return false
	}
	o.Deadline, o.Changed = 0, true
	return true
}

// An Object is a key that the current command has open. The command changes it
// in memory, and the runner saves it if the command succeeds. A command that
// names one key twice must not change both objects.
//
// What a command reads from an object stays valid until the command ends,
// provided that it was read before the object's first change.
type Object struct {
	layout.Record
	Tx  *Tx
	Key []byte
	// Exists says whether the store has the key, and indexed is the deadline that
	// the index of expiring keys has for it.
	Exists  bool
	indexed int64
	// space is the one that has the key, if it exists.
	space store.Space
	// counted is how many members the store has for it, and these two describe its record there.
	counted, storedBytes int
	storedChanges        uint8
	// Changed says that the object must be saved, and replaced that nothing is left
	// of the stored value.
	Changed, Replaced bool
	// owned says that payload may be edited in place.
	owned bool
	// retiming, unless nil, is to replace some deadlines of a hash's fields.
	retiming *retiming
	// drafts holds the edited pages, by number.
	drafts map[uint64]draft
	// wasSpread and timedBefore describe the stored value, and fed says that it is a feed's stream.
	wasSpread, timedBefore, Fed bool
	// plainPages are those of a feed's stream that have been decompressed.
	plainPages map[uint64]layout.Page
	// These are for feeds that match the key: see changes.go.
	matched bool
	feeds   uint16
	edits   []layout.Page

	// These buffers outlive the command.
	storeKey, buffer []byte
}

// Open looks a key up. A missing key has NoKind, and so has an overdue one,
// which is deleted or reported.
func (tx *Tx) Open(key []byte) *Object { return tx.lookUp(key, false) }

// OpenToRemove is Open, but also takes a key whose value is lost, as there is no other way to be rid of one.
func (tx *Tx) OpenToRemove(key []byte) *Object { return tx.lookUp(key, true) }

func (tx *Tx) lookUp(key []byte, evenIfLost bool) *Object {
	if tx.opened == len(tx.objects) {
		tx.objects = append(tx.objects, &Object{Tx: tx})
	}
	o := tx.objects[tx.opened]
	tx.opened++
	if tx.Env.Confined && !tx.Env.Holds(key) {
		tx.Refuse(ErrStrayKey)
	}
	if o.Key = key; !tx.Step() {
		return o
	}
	stored, space, found := tx.find(o)
	if tx.Touch(stored); !found || tx.Refusal != nil {
		return o
	}
	if lost := evenIfLost && store.Unfit(stored); !lost && !o.Parse(stored) {
		tx.Refuse(ErrDamaged)
		o.Record = layout.Record{}
		return o
	}
	o.Exists, o.space, o.indexed, o.counted = true, space, o.NextDeadline(), o.Count
	o.storedBytes, o.storedChanges, o.wasSpread, o.timedBefore = len(o.Payload), o.Changes, o.Spread(), o.HasDeadlines()
	if o.Fed = o.IsFeed(); o.Fed && !tx.mayUseFeed() {
		tx.Refuse(ErrFeedStream)
	}
	switch {
	case o.indexed == 0 || o.indexed >= tx.Earliest():
		tx.Report.Found = true
	case !tx.Writable:
		if tx.Report.Overdue = true; o.Overdue(tx.Earliest()) {
			o.Record, o.Exists = layout.Record{}, false
		}
	case o.Overdue(tx.Earliest()):
		tx.Expired = append(tx.Expired, key)
		o.removeAs("expired")
	default:
		if tx.Expired = append(tx.Expired, key); o.deleteOverdueFields() && tx.Store.Err() == nil {
			*o = Object{Tx: tx}
			tx.opened--
			return tx.lookUp(key, evenIfLost)
		}
	}
	return o
}

// Holds reports whether a key is in the program's partition, which may be a reserved one.
func (e *Env) Holds(key []byte) bool {
	if bytes.Equal(partition.Of(key), e.Partition) {
		return true
	}
	reserved := len(partition.Of(e.Partition)) < len(e.Partition)
	return reserved && bytes.Equal(partition.OfStored(partition.ReservedSlot, key), e.Partition)
}

// OpenAs opens a key that must be of kind k, or missing. A missing one acts as
// an empty value of that kind.
func (tx *Tx) OpenAs(key []byte, k layout.Kind) (*Object, error) {
	o := tx.Open(key)
	if o.Exists && o.Kind != k {
		return nil, ErrWrongType
	}
	o.Kind = k
	return o, nil
}

// CloseObjects saves and releases the open objects.
func (tx *Tx) CloseObjects() {
	for _, o := range tx.objects[:tx.opened] {
		if o.Changed {
			o.save()
		}
	}
	tx.AbandonObjects()
}

// AbandonObjects releases the open objects without saving them.
func (tx *Tx) AbandonObjects() {
	for _, o := range tx.objects[:tx.opened] {
		storeKey, buffer := Recycle(o.storeKey), Recycle(o.buffer)
		*o = Object{}
		o.Tx, o.storeKey, o.buffer = tx, storeKey, buffer
	}
	tx.opened = 0
}

func (o *Object) save() {
	tx := o.Tx
	if o.retiming != nil {
		o.saveDeadlines()
	}
	switch {
	case !o.Kind.MayBeEmpty() && o.Count == 0, o.Deadline < 0:
		o.Remove()
	case len(o.Key) > MaxKeyBytes:
		tx.Refuse(ErrKeyTooLong)
	case o.Kind == layout.StringKind && len(o.Payload) > layout.MaxValueBytes:
		tx.Refuse(ErrValueTooLong)
	case o.HasDeadlines() && tx.Env.Format < DeadlinesSince && !o.timedBefore:
		tx.Refuse(ErrNotUpgraded)
	default:
		o.LogValue()
		if o.Kind == layout.StringKind && len(o.Payload) > ChunkBytes && o.Exists && !o.Replaced {
			o.spreadText()
		}
		tx.Freed = tx.Freed || o.Count < o.counted
		o.savePages()
		o.index(o.NextDeadline())
		o.Version = tx.Draw()
		space := o.settle()
		tx.ValueBuffer = o.AppendHead(tx.ValueBuffer[:0])
		tx.putBoth(space, o.storeKey, tx.ValueBuffer, o.Payload)
		if !o.Exists {
			tx.Report.Keys.Keys++
		}
	}
}

// settle returns the space to save the key in, and takes its record out of History.
func (o *Object) settle() store.Space {
	switch o.Changes = 0; {
	case !o.Exists && o.Historic():
		return store.History
	case !o.Exists || o.space != store.History:
		return store.Records
	}
	o.Tx.Delete(store.History, o.storeKey) // even if it stays, as that counts its old entry as garbage
	// A key without a tag has no list, and so is expensive to find there for each change.
	if len(partition.Of(o.Key)) == len(o.Key) || !o.StaysHistory(o.storedChanges, o.storedBytes) {
		return store.Records
	}
	o.Changes = o.storedChanges + 1
	return store.History
}

// Remove deletes the key at once.
func (o *Object) Remove() { o.removeAs("del") }

func (o *Object) removeAs(op string) {
	o.Become(layout.NoKind)
	o.index(0)
	if o.Exists {
		o.logRemoval(op)
		o.Tx.Delete(o.space, o.storeKey)
		o.Tx.Report.Keys.Keys--
		o.Tx.Freed, o.Tx.removed = true, append(o.Tx.removed, KeyHash(o.Key))
	}
	o.Exists, o.Changed = false, false
}

// Become replaces the value with an empty one of kind k, which does not expire.
func (o *Object) Become(k layout.Kind) {
	if tx := o.Tx; o.Spread() && tx.Step() {
		tx.KeyBuffer = layout.AppendID(tx.KeyBuffer[:0], o.ID)
		tx.Store.DropMembers(tx.KeyBuffer)
	}
	o.Record = layout.Record{Kind: k}
	o.Changed, o.Replaced, o.owned, o.drafts, o.retiming = true, true, false, nil, nil
}

// ExpireAt sets the deadline. One that has come makes save delete the key.
func (o *Object) ExpireAt(deadline int64) {
	if deadline <= o.Tx.Earliest() {
		deadline = -1
	}
	o.Deadline, o.Changed = deadline, true
}

// index brings the index of expiring keys up to date.
func (o *Object) index(deadline int64) {
	tx := o.Tx
	if deadline == o.indexed {
		return
	}
	if o.indexed != 0 {
		tx.KeyBuffer = layout.AppendDeadlineKey(tx.KeyBuffer[:0], o.indexed, o.Key)
		tx.Delete(store.Members, tx.KeyBuffer)
		tx.Report.Keys.Expiring--
	}
	if deadline != 0 {
		tx.KeyBuffer = layout.AppendDeadlineKey(tx.KeyBuffer[:0], deadline, o.Key)
		tx.Put(store.Members, tx.KeyBuffer, nil)
		tx.Report.Keys.Expiring++
	}
	o.indexed = deadline
}

// SetPayload replaces the payload with bytes that the object does not own.
func (o *Object) SetPayload(b []byte) { o.Payload, o.owned, o.Changed = b, false, true }

// own makes the payload editable, with room to grow.
func (o *Object) own() {
	if !o.owned {
		o.buffer = append(slices.Grow(o.buffer[:0], len(o.Payload)+packedBytes), o.Payload...)
		o.Payload, o.owned, o.Changed = o.buffer, true, true
	}
}

// find returns what is stored under an object's key.
func (tx *Tx) find(o *Object) (stored []byte, space store.Space, found bool) {
	if tx.Store != nil {
		o.storeKey = layout.AppendRecordKey(o.storeKey, o.Key)
		return tx.Store.Find(o.storeKey)
	}
	if stored = tx.PlainRecord; !bytes.Equal(o.Key, tx.PlainKey) || len(stored) > 0 && stored[0]&layout.SpreadFlag != 0 {
		tx.Refuse(ErrTooManySteps)
	}
	return stored, store.Records, stored != nil
}

// VersionOf returns what WATCH compares: zero for a missing key.
func (tx *Tx) VersionOf(key []byte) uint64 {
	defer tx.AbandonObjects()
	return tx.Open(key).Version
}

// RemoveHistoric deletes a key that is in store.History, without reading it.
func (tx *Tx) RemoveHistoric(key []byte) {
	o := Object{Tx: tx, Key: key, Exists: true, space: store.History, storeKey: layout.AppendRecordKey(nil, key)}
	o.Remove()
}
