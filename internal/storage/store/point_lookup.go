package store

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A PointLookup looks in memory for a partition's header and one of its keys, as of one moment. It does
// for a plain read what a transaction would.
type PointLookup struct {
	// Known says that memory had the last word on both. Either is then nil only if it does not exist.
	Known         bool
	Header, Value []byte

	bank      *Bank
	slot      *slot
	reader    table.Reader
	name, key table.Name // the key is zero if only the header is wanted
	listHash  uint64
	wanted    bool // or else it only warms the processor's cache
	// These are false if the index is seen to lack the header, the key in Records, and the key in History.
	hasHeader, isHot, isOld bool
	unlisted                bool // the key is missing, unless its list has it
}

// Glances are taken together, by any goroutine. They take no lock and wait for none.
//
// One follows three pointers, each to memory that may be cold: the slot, its place in the index, and
// the record. So each step is taken for all before the next, and their waits overlap.
type Glances struct {
	All   []PointLookup
	Batch prefetch.Batch // for the next step
}

// Add notes a key that is in Records or History, if anywhere.
func (gs *Glances) Add(sh *Bank, number topology.Slot, name, key []byte, wanted bool) {
	gs.AddHeader(sh, number, name)
	g := &gs.All[len(gs.All)-1]
	g.key, g.wanted = sh.store.budget.name(Records, key), wanted
}

// AddHeader notes a partition, of which no key is wanted.
func (gs *Glances) AddHeader(sh *Bank, number topology.Slot, name []byte) {
	gs.All = append(gs.All, PointLookup{})
	g := &gs.All[len(gs.All)-1]
	g.bank, g.slot, g.name, g.wanted = sh, sh.slot(number), sh.store.budget.name(Headers, name), true
	prefetch.Value(&gs.Batch, g.slot.top())
}

// Reset lets go of all that was added and found.
func (gs *Glances) Reset() {
	clear(gs.All)
	gs.All = gs.All[:0]
}

// glanceAheadBytes of a record are loaded before it is copied out. The processor sees to the rest.
const glanceAheadBytes = 2 << 10

// Take fills in the glances. Those of one slot see it at the same moment, or not at all. It appends
// what they find to buf, but for large values, which never change.
func (gs *Glances) Take(buf []byte) []byte {
	all, batch := gs.All, &gs.Batch
	batch.Load()
	for i := range all {
		g := &all[i]
		if g.slot.Read(&g.reader); g.key.Hash != 0 && g.bank.BacklogBytes() > 0 {
			g.reader = table.Reader{}
		}
		if g.reader.ExpectPlace(batch, g.name.Hash); g.key.Hash != 0 {
			g.reader.ExpectPlace(batch, g.key.Hash)
		}
	}
	batch.Load()
	for i := range all {
		g := &all[i]
		if g.hasHeader = g.reader.ExpectRecord(batch, g.name.Hash) != 0; g.key.Hash != 0 {
			g.isHot = g.reader.ExpectRecord(batch, g.key.Hash) != 0
			g.isOld = g.isHot || g.reader.ExpectRecord(batch, g.key.Beside(byte(History)).Hash) != 0
		}
	}
	batch.Load()
	for i := range all {
		g := &all[i]
		if g.find(); g.unlisted {
			g.listHash = g.bank.store.budget.name(lists, groupOf(g.key.Key)).Hash
			g.reader.ExpectPlace(batch, g.listHash)
		}
		batch.Bytes(g.Value[:min(len(g.Value), glanceAheadBytes)])
	}
	batch.Load()
	if buf == nil {
		buf = []byte{} // so that an empty value is not nil
	}
	for i := range all {
		g := &all[i]
		if g.Known = g.Known && g.wanted; g.Known || g.unlisted {
			buf = g.copyOut(buf)
		}
		if g.unlisted {
			g.reader.ExpectRecord(batch, g.listHash)
		}
	}
	batch.Load()
	for i := range all {
		g := &all[i]
		if g.unlisted {
			g.Known = g.wanted && g.absentFromList()
		}
		if g.Known = g.Known && g.reader.Valid(); !g.Known {
			g.Header, g.Value = nil, nil
		}
	}
	return buf
}

// AwaitHeader returns the header of a glance from AddHeader, if memory has the last word on it. If the slot was changing as the
// glance was taken, it waits for the slot's lock and looks again.
func (g *PointLookup) AwaitHeader() (header []byte, known bool) {
	if g.Known || g.reader.Valid() {
		return g.Header, g.Known
	}
	g.slot.Lock()
	defer g.slot.Unlock()
	g.slot.Read(&g.reader)
	g.hasHeader = true
	g.find()
	g.copyOut([]byte{})
	return g.Header, g.Known
}

// find leaves the header and the value where they lie.
func (g *PointLookup) find() {
	header, known := g.settled(g.name, g.hasHeader)
	if g.Header = header; g.key.Hash != 0 {
		value, hotKnown := g.settled(g.key, g.isHot)
		if value == nil {
			old, oldKnown := g.settled(g.key.Beside(byte(History)), g.isOld) // which has no patches
			known = known && !g.slot.unindexed()
			g.unlisted = known && hotKnown && !oldKnown
			value, hotKnown = old, old != nil || hotKnown && oldKnown
		}
		g.Value, known = value, known && hotKnown
	}
	g.Known = known
}

func (g *PointLookup) copyOut(buf []byte) []byte {
	g.Header, buf = copyOut(buf, g.Header)
	g.Value, buf = copyOut(buf, g.Value)
	g.Known = g.Known && !Unfit(g.Value)
	return buf
}

func copyOut(buf, value []byte) (copied, grown []byte) {
	if value == nil || len(value) > table.MaxRecordBytes {
		return value, buf
	}
	grown = append(buf, value...)
	return grown[len(buf):len(grown):len(grown)], grown
}

// settled returns a name's value, if memory is enough to tell.
func (g *PointLookup) settled(name table.Name, indexed bool) (value []byte, known bool) {
	var kind byte
	if indexed {
		kind, value = g.reader.Get(name, true)
	}
	switch operation(kind) {
	case 0:
		return nil, g.slot.complete().has(Space(name.Space()))
	case opPut:
		return value, true
	default:
		return nil, operation(kind) == opDelete
	}
}

// absentFromList reads the list where it lies. Searching one is safe whatever its bytes are.
func (g *PointLookup) absentFromList() bool {
	l, width := findList(g.key.Key, func(group []byte) (list, bool) {
		kind, value := g.reader.Get(g.bank.store.budget.name(lists, group), true)
		return value, kind != 0
	})
	listed, _ := g.slot.listedIn(l, width, g.key.Key)
	return listed == absent
}
