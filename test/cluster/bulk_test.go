package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/noise"
)

// A batch gives each of some users a list of numbers, with a costly command in each transaction.
type batch struct {
	tags   []string
	each   int
	costly func(tag string, i int) []any
}

// send returns the errors, having checked that the lists have just what was confirmed, in its
// order, and perhaps what ended as unknown.
func (b batch) send(w world, at string) (errs []error) {
	client := redis.NewClient(&redis.Options{
		Addr: w.cluster.NodesOf(at)[0].Addr, Protocol: 2, IdentitySuffix: "patient",
		MaxRetries: -1, ReadTimeout: 3 * patience, WriteTimeout: 3 * patience,
	})
	defer func() { _ = client.Close() }()
	sent := 0
	got := pipelineTo(w, client, slices.Repeat(b.tags, b.each), func(tag string) []any {
		costly := b.costly(tag, sent)
		sent++
		return append([]any{"HS.DO", tag, "RUN", 3, "RPUSH", "list" + tag, sent - 1, len(costly)}, costly...)
	})
	for user, tag := range b.tags {
		w.incrementAll(at, tag)
		list, _ := w.answer(at, "LRANGE", "list"+tag, 0, -1).([]any)
		for i := user; i < sent; i += len(b.tags) {
			err, listed := got.at(i).Err(), len(list) > 0 && list[0] == fmt.Sprint(i)
			if listed != (err == nil) && !hasCode(err, "UNKNOWN") {
				w.Fatalf("request %d gave %v, and its list goes on with %v", i, err, list[:min(5, len(list))])
			}
			if listed {
				list = list[1:]
			}
			if err != nil {
				errs = append(errs, err)
			}
		}
		if len(list) > 0 {
			w.Fatalf("%v ran twice, or out of order", list[:min(5, len(list))])
		}
	}
	return errs
}

// expectFinished lets a batch off if it also met a fault, as it may on a machine that is starved.
func (b batch) expectFinished(w world) {
	errs := b.send(w, usWest)
	if len(errs) > 0 && !slices.ContainsFunc(errs, func(err error) bool { return !hasCode(err, "TRYAGAIN: overloaded") }) {
		w.Errorf("%d requests were refused, the first with %v", len(errs), errs[0])
	}
}

func TestBatchesAreFinishedWhateverTheyCost(t *testing.T) {
	w := start(t)
	w.run("expensive", func(w world) {
		tag := newKey(usWest)
		w.answer(usWest, words("SADD members@"+numbers(4000), tag)...)
		batch{[]string{tag}, 600, func(tag string, _ int) []any { return words("SINTERCARD 2 members@ members@", tag) }}.expectFinished(w)
	})

	tags, value := newKeys(usWest)[:6], noise.Of("value", 50_000)
	for _, tag := range tags {
		w.answer(usWest, "SET", "value"+tag, value)
	}
	for _, region := range w.othersThan(usWest) {
		w.fault("cap", usWest, region, "5MB")
	}
	copies := batch{tags, 60, func(tag string, i int) []any { return []any{"COPY", "value" + tag, fmt.Sprint("copy", i, tag)} }}
	w.run("swelling", copies.expectFinished)
	w.run("long", batch{newKeys(usWest), 10, func(tag string, _ int) []any { return []any{"SET", "value" + tag, value} }}.expectFinished)

	w.run("in order through a failover", func(w world) {
		tag := newKey(usWest)
		w.answer(usWest, "SET", "value"+tag, value)
		leader := w.leaderOf(usWest, tag)
		killed := make(chan error)
		time.AfterFunc(2500*time.Millisecond, func() { killed <- w.cluster.Fault("kill", leader) })
		batch{[]string{tag}, 500, copies.costly}.send(w, w.followersOf(usWest, leader)[0])
		w.must(<-killed)
	})
}
