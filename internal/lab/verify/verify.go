// Package verify drives a cluster with real clients while faults run, records
// every request and reply, and has package history judge the record.
package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/lab/history"
)

// Options describe a run on a dev cluster.
type Options struct {
	// Duration is how long new faults may start. The load lasts until the cluster
	// has recovered from the last one.
	Duration time.Duration
	Seed     uint64
	// Faults names the kinds to inject, from FaultNames. It may be empty.
	Faults []string
	// Splits is how often the shards are doubled, at even intervals. Faults go on while the new ones are filled.
	Splits int
	// Binary runs those orders, and a gateway in each region, which clients use alongside the nodes.
	Binary string
	Check  history.Options
	// Log is told of each fault.
	Log io.Writer
}

// Run loads a dev cluster, injects faults, and judges what its clients saw. What
// is wrong with the cluster goes in the report; an error means there was no run.
func Run(ctx context.Context, cluster *Cluster, options Options) (*history.History, *Report, error) {
	kinds, err := faultKindsNamed(options.Faults)
	if err != nil {
		return nil, nil, err
	}
	if err := cluster.AwaitReady(ctx); err != nil {
		return nil, nil, err
	}
	target, gateways := cluster.Target(), map[string]*Gateway{}
	stopGateways := sync.OnceValue(func() (err error) {
		for _, g := range gateways {
			err = errors.Join(err, g.Stop())
		}
		return err
	})
	defer func() { _ = stopGateways() }()
	for _, region := range cluster.Regions {
		g, err := cluster.StartGateway(ctx, region, options.Binary)
		if err != nil {
			return nil, nil, err
		}
		gateways[region], target.Endpoints = g, append(target.Endpoints, g.Endpoint)
	}
	start, name := time.Now(), "verify-"+rand.Text()[:8]
	in := &injector{
		recorder: newRecorder(target, name),
		cluster:  cluster,
		gateways: gateways,
		kinds:    kinds,
		felt:     map[string]bool{},
		random:   mathrand.New(mathrand.NewPCG(options.Seed, 0)),
		log: func(format string, args ...any) {
			_, _ = fmt.Fprintf(options.Log, "%7.1f s  %s\n", time.Since(start).Seconds(), fmt.Sprintf(format, args...))
		},
	}
	torment := func() error {
		deadline := start.Add(options.Duration)
		for left := options.Splits; left >= 0; left-- {
			until := time.Now().Add(time.Until(deadline) / time.Duration(left+1))
			if err := in.run(ctx, until); err != nil {
				return err
			}
			sleep(ctx, time.Until(until))
			began := time.Now()
			if err := in.split(ctx, options.Binary, left > 0); err != nil {
				return err
			}
			deadline = deadline.Add(time.Since(began))
		}
		return in.confirm(ctx)
	}
	problem := in.trade(ctx, "market-"+name, options.Seed, func() error { return in.recordWhile(ctx, options.Seed, torment) })
	if problem == nil {
		in.log("comparing replicas")
		problem = CompareReplicas(ctx, cluster.Target())
	}
	if ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	report := Judge(&in.history, options.Check)
	report.Add(problem)
	report.Add(stopGateways())
	return &in.history, report, nil
}

// Record loads any cluster until during returns, and gives what the clients saw,
// for a later Judge. It causes no faults. Recorders that run at the same time under
// the same name share their partitions. There is a history even if there is an error.
func Record(ctx context.Context, target *Target, name string, seed uint64, during func()) (*history.History, error) {
	r := newRecorder(target, name)
	if err := target.reach(name); err != nil {
		return &r.history, err
	}
	var watchers sync.WaitGroup
	watching, stop := context.WithCancel(ctx)
	for _, region := range r.regions {
		for _, e := range r.endpoints[region] {
			watchers.Go(func() { r.watchEndpoint(watching, e) })
		}
	}
	err := r.recordWhile(ctx, seed, func() error { during(); return nil })
	stop()
	watchers.Wait()
	for i := range r.history.Ops {
		r.history.Ops[i].Distance = r.distances[r.history.Ops[i].Node]
	}
	return &r.history, err
}

// reach checks that some endpoint serves this user, as any one may be down when a
// recording begins. Otherwise it returns the first one's error.
func (t *Target) reach(key string) error {
	var first error
	for _, e := range t.Endpoints {
		_, err := t.call(e, "HS.HOME", key)
		if err == nil {
			return nil
		}
		first = cmp.Or(first, fmt.Errorf("%s: %w", e.Name, err))
	}
	return first
}

// recordWhile keeps the load on until during returns, and then audits.
func (r *recorder) recordWhile(ctx context.Context, seed uint64, during func() error) error {
	var watcher, clients sync.WaitGroup
	defer watcher.Wait()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	watcher.Go(func() { r.watchSelf(watching) })

	loading, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	clients.Go(func() { r.load(loading, seed) })
	err := during()
	stopLoad()
	clients.Wait()
	return errors.Join(err, r.audit(ctx))
}
