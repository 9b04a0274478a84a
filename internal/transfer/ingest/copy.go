package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/progress"
	"github.com/homestead-db/homestead/internal/redis/rdb"
	"github.com/homestead-db/homestead/internal/transfer/load"
)

// copy brings the cluster in step with the source, and keeps it so until any cut-over.
func (j *job) copy(ctx context.Context) error {
	before := j.leftOut.count()
	c := startCrew(ctx, j.Source, j.write)
	defer c.stop()
	var err error
	if j.CutOver == nil {
		err = j.copyAll(c)
	} else {
		err = j.follow(c)
	}
	if left := j.leftOut.count() - before; left > 0 && err == nil {
		if j.leftOut.print(j.Out, "These were not imported:"); !j.Skip {
			return fmt.Errorf("%s that cannot be imported appeared meanwhile; --skip goes on without them", progress.Keys(left))
		}
	}
	return err
}

func (j *job) copyAll(c *crew) error {
	if err := j.walk("Copying", c); err != nil {
		return err
	}
	return j.eachLost(c.ctx, func(lost []*rdb.Entry) error { return j.Cluster.Write(c.ctx, lost) })
}

// write makes the cluster's keys what the items are. One that an earlier walk wrote is first compared, as a read costs far less.
func (j *job) write(ctx context.Context, items []*rdb.Item) error {
	j.copying.RLock()
	defer j.copying.RUnlock()
	var fresh, earlier, changed []*rdb.Entry
	for _, e := range j.admit(items) {
		switch owned, seen := j.ledger.owns(e.Key, true); {
		case seen:
			changed = append(changed, e)
		case owned:
			earlier = append(earlier, e)
		case e.Type != 0:
			fresh = append(fresh, e)
		}
	}
	fresh, err := j.vacant(ctx, fresh)
	if err != nil {
		return err
	}
	if err := j.ledger.claim(keysOf(fresh)); err != nil {
		return err
	}
	if err := j.differences(ctx, earlier, func(e *rdb.Entry, _ string) { changed = append(changed, e) }); err != nil {
		return err
	}
	j.written.Add(int64(len(fresh) + len(changed)))
	return j.Cluster.Write(ctx, append(fresh, changed...))
}

// eachLost visits the import's own keys that the cluster has, and that the last walk did not find in the source. Tags
// cannot be undone, so it has to look for them.
func (j *job) eachLost(ctx context.Context, visit func(lost []*rdb.Entry) error) error {
	if !j.ledger.unseen() {
		return nil
	}
	return j.Cluster.Scan(ctx, func(keys []string) error {
		j.copying.Lock()
		defer j.copying.Unlock()
		var lost []*rdb.Entry
		for _, key := range keys {
			if owned, seen := j.ledger.owns([]byte(key), false); owned && !seen {
				lost = append(lost, &rdb.Entry{Key: []byte(key)})
			}
		}
		return visit(lost)
	})
}

// follow walks the source again whenever notices may have been missed.
func (j *job) follow(c *crew) error {
	for {
		var w changes
		err := load.Retry(c.ctx, func() (err error) {
			w, err = j.watch(c.ctx, c.notice)
			return err
		})
		if err != nil {
			return err
		}
		var missed error
		if err = j.copyAll(c); err == nil {
			missed, err = j.keepUp(c, w)
		}
		if w.stop(); err != nil || missed == nil {
			return err
		}
		say(j.Out, "Changes may have been missed (%v), so every key is looked at again.", missed)
	}
}

// keepUp returns at the cut-over, or once notices may have been missed.
func (j *job) keepUp(c *crew, w changes) (missed, err error) {
	const interval = 2 * time.Second
	cutOver := j.CutOver()
	say(j.Out, "Following. To cut over, stop all writes to the source, and then press Enter here, or send this process SIGUSR1.")
	for {
		last, before := false, j.written.Load()
		select {
		case <-cutOver:
			last = true
		case <-time.After(interval):
		case <-c.ctx.Done():
		}
		began := time.Now()
		missed = w.catchUp()
		if err = c.drain(); err != nil || missed != nil {
			return missed, err
		} else if last {
			// The keys are the application's from here on, so running the import again must not overwrite them unasked.
			if err := j.ledger.remove(); err != nil {
				return nil, err
			}
			say(j.Out, "Cut over: the cluster has every change, and nothing more will be copied.")
			j.cutOver = true
			return nil, nil
		}
		say(j.Out, "Following: %s behind, %s written since the last line", time.Since(began).Round(time.Millisecond), progress.Keys(j.written.Load()-before))
	}
}

// compare writes nothing, as the cluster may be in use by now.
func (j *job) compare(ctx context.Context) error {
	var found findings
	note := func(e *rdb.Entry, how string) { found.add(how, e.Key) }
	before := j.leftOut.count()
	j.comparing = true
	c := startCrew(ctx, j.Source, func(ctx context.Context, items []*rdb.Item) error {
		return j.differences(ctx, slices.DeleteFunc(j.admit(items), func(e *rdb.Entry) bool {
			owned, _ := j.ledger.owns(e.Key, true)
			return !owned && (e.Type == 0 || j.leftOut.has(e.Key))
		}), note)
	})
	defer c.stop()
	err := j.walk("Comparing", c)
	if err == nil {
		err = j.eachLost(ctx, func(lost []*rdb.Entry) error { return j.differences(ctx, lost, note) })
	}
	switch differing := found.count() + j.leftOut.count() - before; {
	case err != nil:
		return err
	case differing > 0:
		found.print(j.Out, "These differ:")
		return errors.New("the cluster differs from the source in " + progress.Keys(differing) +
			", so one of them is being written to; --follow keeps up with a source that is in use")
	case before > 0:
		say(j.Out, "The cluster equals the source, but for the %s left out.", progress.Keys(before))
	default:
		say(j.Out, "The cluster equals the source.")
	}
	return nil
}

// differences visits the entries that the cluster does not have just so.
func (j *job) differences(ctx context.Context, entries []*rdb.Entry, visit func(e *rdb.Entry, how string)) error {
	// Clocks differ a little, so a key may have expired on one side only. And a time that is left was read a moment ago.
	const slackMillis = 5000
	var tolerance int64
	if s := j.Source.server(); s != nil && !s.ExactExpiry() {
		tolerance = slackMillis
	}
	items, err := j.Cluster.Read(ctx, keysOf(entries))
	now := time.Now().UnixMilli()
	for i := 0; i < len(entries) && err == nil; i++ {
		want, got := entries[i], &items[i].Entry
		expiry := max(want.ExpiresAt, got.ExpiresAt)
		switch {
		case (want.Type == 0 || got.Type == 0) && expiry != 0 && max(expiry-now, now-expiry) < slackMillis && j.comparing:
		case got.Type == 0 && want.Type != 0:
			visit(want, "no copy in the cluster")
		case got.Type != 0 && want.Type == 0:
			visit(want, "no original in the source")
		case !want.Equal(&got.Value):
			visit(want, "another value")
		case expiry-min(want.ExpiresAt, got.ExpiresAt) > tolerance:
			visit(want, "another time to live")
		}
	}
	return err
}
