package directory

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

const (
	recordSlot = partition.ReservedSlot
	// amendTimeout is how long an amendment is tried for.
	amendTimeout = 10 * time.Second
	// retryPause is the most that it waits between tries.
	retryPause    = 400 * time.Millisecond
	maxAmendments = 64
)

// An amendment is a change to this region's record, on its way into the store:
// the stored record is read, a copy is changed, and that is written unless
// another writer came first. A change may thus be made more than once.
type amendment struct {
	change   func(*Record) error
	done     func(error)
	deadline time.Duration
	tryAt    time.Duration
	busy     bool
	setback  error
}

// Amend changes this region's record, and calls done with the outcome. The change
// runs in the background, on a copy, and must be harmless to repeat.
func (d *Directory) Amend(change func(*Record) error, done func(error)) {
	if len(d.amendments) == maxAmendments {
		done(errors.New("too many changes to the directory are waiting"))
		return
	}
	d.amendments = append(d.amendments, &amendment{
		change: change, done: done, deadline: d.Env.Now() + amendTimeout, setback: errors.New("other changes came first"),
	})
}

func (d *Directory) tickAmendments(now time.Duration) {
	if len(d.amendments) == 0 {
		return
	}
	switch a := d.amendments[0]; {
	case a.busy || now < a.tryAt:
	case now >= a.deadline:
		d.finish(fmt.Errorf("the directory may not have changed, so try again: %w", a.setback))
	default:
		a.busy = true
		d.run(a, call.StrongRead, [][][]byte{{[]byte("GET"), d.key("record")}}, func(replies resp.Value) {
			d.revise(a, replies.Next())
		})
	}
}

func (d *Directory) finish(err error) {
	a := d.amendments[0]
	d.amendments = d.amendments[1:]
	a.done(err)
}

func (d *Directory) adoptStored(stored resp.Value) error {
	if stored.Kind == resp.Null {
		return nil
	}
	records, err := unpack(d.Format, stored.Bytes)
	if err == nil {
		for _, r := range records {
			d.adopt(r)
		}
	}
	return err
}

// readStored takes another region's record from the store.
func (d *Directory) readStored(region topology.Region) {
	name := partition.Reserved(d.Cluster.Regions[region])
	d.submit(name, call.StrongRead, [][][]byte{{[]byte("GET"), fmt.Appendf(nil, "%srecord", name)}}, func(replies resp.Value, err error) {
		if err == nil {
			d.complain(d.adoptStored(replies.Next()))
		}
	})
}

func (d *Directory) revise(a *amendment, stored resp.Value) {
	if err := d.adoptStored(stored); err != nil {
		d.finish(err)
		return
	}
	base, next, version := d.local(), d.local().clone(), d.Format.Version()
	var err error
	var changed bool
	d.Env.Background(func() {
		err = a.change(next)
		// Each process makes version zero from its own file, so only a later one is a residence: see residence.go.
		changed = base.Version == 0 || !bytes.Equal(pack(version, base), pack(version, next))
	}, func() {
		if err != nil || !changed {
			d.finish(err)
			return
		}
		next.Version++
		// The stored version is lower only if two regions have lost their data.
		d.run(a, call.Write, [][][]byte{
			{[]byte("HS.REQUIRE"), d.key("version"), []byte("<="), strconv.AppendUint(nil, base.Version, 10)},
			{[]byte("SET"), d.key("version"), strconv.AppendUint(nil, next.Version, 10)},
			{[]byte("SET"), d.key("record"), pack(version, next)},
		}, func(resp.Value) {
			d.adopt(next)
			d.finish(nil)
		})
	})
}

func (d *Directory) partition() []byte {
	return partition.Reserved(d.Cluster.Regions[d.Self.Region])
}

func (d *Directory) key(name string) []byte { return append(d.partition(), name...) }

// run runs commands in the record's partition, and goes on with their replies. If
// they fail, the amendment starts again.
func (d *Directory) run(a *amendment, kind call.Kind, commands [][][]byte, then func(replies resp.Value)) {
	d.submit(d.partition(), kind, commands, func(replies resp.Value, err error) {
		if err == nil {
			then(replies)
			return
		}
		a.busy, a.setback = false, err
		a.tryAt = d.Env.Now() + time.Duration(d.Env.Random()%uint64(retryPause))
	})
}

// submit runs commands in a reserved partition, which stays in its first lane.
func (d *Directory) submit(name []byte, kind call.Kind, commands [][][]byte, done func(replies resp.Value, err error)) {
	d.Env.Submit(&call.Call{
		Request: call.Request{
			Kind: kind, Stream: call.Stream(d.Env.Random()), Slot: recordSlot, Partition: name, NoMove: true,
			Program: command.Program{Mode: command.Atomic, Commands: commands},
		},
		Done: func(c *call.Call) {
			if replies, _, _ := resp.ParseReply(c.Reply); c.Outcome == call.Answered && replies.Kind == resp.Array {
				done(replies, nil)
			} else {
				done(resp.Value{}, errors.New(string(bytes.TrimSpace(c.Reply))))
			}
		},
	})
}
