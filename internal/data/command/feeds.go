package command

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file keeps the catalogs of feeds, and each shard's progress.

// A Log is what a program at its home knows of the lane that it writes to.
type Log struct {
	// Feeds are those for which the lane logs changes.
	Feeds []event.Feed
	// Only a program in mode Relay has the rest. It comes after entry Head, and Alone says that it has the next to itself.
	Lane  lanepos.ID
	Head  lanepos.Position
	Alone bool
}

func (r *Runner) catalog() *event.Catalog {
	g := new(event.Catalog)
	r.loadOwn(catalogPrefix, g)
	return g
}

func (r *Runner) progress() *event.Progress {
	p := new(event.Progress)
	r.loadOwn(progressPrefix, p)
	return p
}

// ReadFeeds returns what a lane's partition has stored. It may wait for the disk.
func ReadFeeds(data *store.Bank, slot topology.Slot, name []byte) (g event.Catalog, p event.Progress, err error) {
	var tx store.Tx
	read := func(prefix string, v wire.Value) error {
		if stored, found := tx.Get(store.Members, append([]byte(prefix), name...)); found {
			return event.Decode(bytes.Clone(stored), v)
		}
		return nil
	}
	unread := data.Read(&tx, slot, func() { err = errors.Join(read(catalogPrefix, &g), read(progressPrefix, &p)) })
	return g, p, errors.Join(err, unread)
}

func (r *Runner) amendCatalog(op event.Op, word, only []byte) (catalog []byte, _ error) {
	g, f := r.catalog(), event.Feed{Name: string(word)}
	if op != event.Retire && event.Decode(word, &f) != nil || len(only) > 0 && event.Decode(only, &f) != nil {
		return nil, errMalformed
	}
	switch old := g.Named(f.Name); {
	case op == event.Define && old != nil:
		if f.ID = old.ID; old.Retired {
			return nil, replyError("ERR feed '" + f.Name + "' is being dropped; finish that with HS.FEED DROP")
		} else if !bytes.Equal(event.Encode(old), event.Encode(&f)) {
			return nil, replyError("ERR feed '" + f.Name + "' exists, with other options")
		}
		return event.Encode(g), nil
	case op == event.Define && len(g.Feeds) == event.MaxFeeds:
		return nil, replyError("ERR a cluster can have only " + strconv.Itoa(event.MaxFeeds) + " feeds")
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
	r.put(store.Members, r.ownKey(catalogPrefix), catalog)
	return catalog, nil
}

func (r *Runner) adoptCatalog(encoded []byte) error {
	var g event.Catalog
	if event.Decode(encoded, &g) != nil {
		return errMalformed
	} else if g.Version > r.catalog().Version {
		r.put(store.Members, r.ownKey(catalogPrefix), encoded)
	}
	return nil
}

func (r *Runner) install(encoded []byte) error {
	var g event.Catalog
	old := r.catalog()
	if event.Decode(encoded, &g) != nil || r.env.Log == nil {
		return errMalformed
	} else if g.Version <= old.Version {
		return nil
	}
	if g.Since = old.Since; len(old.Feeds) == 0 {
		g.Since = r.env.Log.Head
	}
	g.Feeds = slices.DeleteFunc(g.Feeds, func(f event.Feed) bool { return f.Retired })
	r.publish(catalogPrefix, event.Installed, &g)
	return nil
}

func (r *Runner) advance(encoded []byte) error {
	var news event.Progress
	p, log := r.progress(), r.env.Log
	if event.Decode(encoded, &news) != nil || log == nil {
		return errMalformed
	}
	// It covers its own entry if it can. An idle shard then has nothing left to write, and keeps no log.
	if own := &news.Cursor[log.Lane]; log.Alone && r.env.Brevity.bounds() && own.Position == log.Head {
		own.Position++
	}
	if news.Undone > 0 { // even if its sender's date is behind
		news.Undone = max(news.Undone, p.Undone+1)
	}
	p.Raise(&news)
	p.Scans = slices.DeleteFunc(p.Scans, func(s event.Scan) bool { return (&event.Catalog{Feeds: log.Feeds}).Find(s.Feed) == nil })
	r.publish(progressPrefix, event.Progressed, p)
	return nil
}

// publish stores one of the partition's own records, and tells the relays.
func (r *Runner) publish(prefix string, kind event.Kind, v wire.Value) {
	encoded := event.Encode(v)
	r.put(store.Members, r.ownKey(prefix), encoded)
	r.emit(kind, encoded)
}

// announce is how a feed gets its snapshot. As it runs at the home, each value has its place among the key's changes.
func (r *Runner) announce(op event.Op, encoded []byte, keys [][]byte) (count []byte, _ error) {
	var f event.Feed
	if event.Decode(encoded, &f) != nil {
		return nil, errMalformed
	}
	done, log, only := 0, r.env.Log, &Log{Feeds: []event.Feed{f}}
	for ; done < len(keys) && len(r.events) < pieceBytes; done++ {
		if o := r.openToRemove(keys[done]); o.kind != noKind {
			if r.env.Log, o.replaced = only, true; op == event.Mention {
				o.logOmitted()
			} else {
				o.logValue()
			}
			r.env.Log = log
		}
		r.abandonObjects()
	}
	return strconv.AppendInt(nil, int64(done), 10), nil
}
