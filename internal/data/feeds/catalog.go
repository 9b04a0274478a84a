// Package feeds is what runs at a home for feeds: it keeps their catalogs, each shard's progress, and their streams.
// Package outbox makes those calls.
package feeds

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file keeps the catalogs of feeds, and each shard's progress.

// Catalog returns the partition's, which may be empty.
func Catalog(tx *engine.Tx) *event.Catalog {
	g := new(event.Catalog)
	tx.LoadOwn(layout.CatalogPrefix, g)
	return g
}

// Progress returns the shard's, which a lane's partition stores.
func Progress(tx *engine.Tx) *event.Progress {
	p := new(event.Progress)
	tx.LoadOwn(layout.ProgressPrefix, p)
	return p
}

// Read returns what a lane's partition has stored. It may wait for the disk.
func Read(data *store.Bank, slot topology.Slot, name []byte) (g event.Catalog, p event.Progress, err error) {
	var tx store.Tx
	read := func(prefix string, v wire.Value) error {
		if stored, found := tx.Get(store.Members, append([]byte(prefix), name...)); found {
			return event.Decode(bytes.Clone(stored), v)
		}
		return nil
	}
	unread := data.Read(&tx, slot, func() { err = errors.Join(read(layout.CatalogPrefix, &g), read(layout.ProgressPrefix, &p)) })
	return g, p, errors.Join(err, unread)
}

// AmendCatalog carries out event.Define, event.Retire or event.Forget.
func AmendCatalog(tx *engine.Tx, op event.Op, word, only []byte) (catalog []byte, _ error) {
	g, f := Catalog(tx), event.Feed{Name: string(word)}
	if op != event.Retire && event.Decode(word, &f) != nil || len(only) > 0 && event.Decode(only, &f) != nil {
		return nil, engine.ErrMalformed
	}
	switch old := g.Named(f.Name); {
	case op == event.Define && old != nil:
		if f.ID = old.ID; old.Retired {
			return nil, engine.Error("ERR feed '" + f.Name + "' is being dropped; finish that with HS.FEED DROP")
		} else if !bytes.Equal(event.Encode(old), event.Encode(&f)) {
			return nil, engine.Error("ERR feed '" + f.Name + "' exists, with other options")
		}
		return event.Encode(g), nil
	case op == event.Define && len(g.Feeds) == event.MaxFeeds:
		return nil, engine.Error("ERR a cluster can have only " + strconv.Itoa(event.MaxFeeds) + " feeds")
	case op == event.Define:
		f.ID = event.FeedID(g.Version + 1)
		g.Feeds = append(g.Feeds, f)
	case old == nil, f.ID != 0 && f.ID != old.ID:
		return event.Encode(g), nil
	case op == event.Retire:
		old.Retired = true
	default:
		g.Feeds = slices.DeleteFunc(g.Feeds, func(other event.Feed) bool { return other.ID == f.ID })
	}
	g.Version++
	catalog = event.Encode(g)
	tx.Put(store.Members, tx.OwnKey(layout.CatalogPrefix), catalog)
	return catalog, nil
}

// AdoptCatalog carries out event.Adopt.
func AdoptCatalog(tx *engine.Tx, encoded []byte) error {
	var g event.Catalog
	if event.Decode(encoded, &g) != nil {
		return engine.ErrMalformed
	} else if g.Version > Catalog(tx).Version {
		tx.Put(store.Members, tx.OwnKey(layout.CatalogPrefix), encoded)
	}
	return nil
}

// Install carries out event.Install.
func Install(tx *engine.Tx, encoded []byte) error {
	var g event.Catalog
	old := Catalog(tx)
	if event.Decode(encoded, &g) != nil || tx.Env.Log == nil {
		return engine.ErrMalformed
	} else if g.Version <= old.Version {
		return nil
	}
	if g.Since = old.Since; len(old.Feeds) == 0 {
		g.Since = tx.Env.Log.Head
	}
	g.Feeds = slices.DeleteFunc(g.Feeds, func(f event.Feed) bool { return f.Retired })
	publish(tx, layout.CatalogPrefix, event.Installed, &g)
	return nil
}

// Advance carries out event.Advance.
func Advance(tx *engine.Tx, encoded []byte) error {
	var news event.Progress
	p, log := Progress(tx), tx.Env.Log
	if event.Decode(encoded, &news) != nil || log == nil {
		return engine.ErrMalformed
	}
	// It covers its own entry if it can. An idle shard then has nothing left to write, and keeps no log.
	if own := &news.Cursor[log.Lane]; log.Alone && tx.Env.Brevity.Bounds() && own.Position == log.Head {
		own.Position++
	}
	if news.Undone > 0 { // even if its sender's date is behind
		news.Undone = max(news.Undone, p.Undone+1)
	}
	p.Raise(&news)
	p.Scans = slices.DeleteFunc(p.Scans, func(s event.Scan) bool { return (&event.Catalog{Feeds: log.Feeds}).Find(s.Feed) == nil })
	publish(tx, layout.ProgressPrefix, event.Progressed, p)
	return nil
}

// publish stores one of the partition's own records, and tells the relays.
func publish(tx *engine.Tx, prefix string, kind event.Kind, v wire.Value) {
	encoded := event.Encode(v)
	tx.Put(store.Members, tx.OwnKey(prefix), encoded)
	tx.Emit(kind, encoded)
}

// Announce is how a feed gets its snapshot. As it runs at the home, each value has its place among the key's changes.
func Announce(tx *engine.Tx, op event.Op, encoded []byte, keys [][]byte) (count []byte, _ error) {
	var f event.Feed
	if event.Decode(encoded, &f) != nil {
		return nil, engine.ErrMalformed
	}
	done, log, only := 0, tx.Env.Log, &engine.Log{Feeds: []event.Feed{f}}
	for ; done < len(keys) && len(tx.Emitted) < engine.PieceBytes; done++ {
		if o := tx.OpenToRemove(keys[done]); o.Kind != layout.NoKind {
			if tx.Env.Log, o.Replaced = only, true; op == event.Mention {
				o.LogOmitted()
			} else {
				o.LogValue()
			}
			tx.Env.Log = log
		}
		tx.AbandonObjects()
	}
	return strconv.AppendInt(nil, int64(done), 10), nil
}

const errFenceChanged engine.Error = "ABORTED the fence has another version"

// SetFence makes a new version even of the same state, so that it voids every order that was made for an earlier one.
func SetFence(tx *engine.Tx, fence event.Fence, version []byte) (catalog []byte, _ error) {
	g := Catalog(tx)
	if len(version) > 0 && string(version) != strconv.FormatUint(g.Version, 10) {
		return nil, errFenceChanged
	}
	g.Fence, g.Version = fence, g.Version+1
	catalog = event.Encode(g)
	tx.Put(store.Members, tx.OwnKey(layout.CatalogPrefix), catalog)
	return catalog, nil
}
